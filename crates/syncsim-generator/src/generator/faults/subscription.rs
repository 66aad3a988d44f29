//! The queries of clients that replicate only part of a notebook, and their changes.
//!
//! No member is exempt. If all members of a notebook end with a query, the simulator subscribes one of
//! them to everything at the barrier.

use std::collections::BTreeSet;

use syncsim_core::contract::FaultKind;
use syncsim_core::distribution::Distribution;
use syncsim_core::id::{ClientId, NotebookId};
use syncsim_core::plan::action::{Subscribe, VALUE_PREFIXES};
use syncsim_core::random::{Probability, RandomKey};
use syncsim_core::time::{VirtualDuration, VirtualTime};

use super::FaultGenerator;
use crate::generator::{Generator, choose_value};
use crate::scenario::{MAX_ENTRY_COUNT, Scenario};

pub(super) const SUBSCRIPTION: FaultGenerator = FaultGenerator {
    is_stated: |scenario| !get_subscriber_count(scenario).is_zero(),
    add_initial_steps: Some(|generator| generator.add_subscriptions()),
    add_aimed_steps: None,
};

/// In one of this many swarm seeds, most members of an edited notebook start with a query, as in a real app.
const SEEDS_PER_COMMON_QUERY: u64 = 3;
/// Each is a set of [`VALUE_PREFIXES`], with one bit for each. The full set still excludes edge cases.
const PREFIX_SETS: [u8; 14] = [0, 1, 1, 2, 2, 4, 4, 3, 3, 5, 5, 6, 6, 7];

type Member = (ClientId, NotebookId);

fn get_subscriber_count(scenario: &Scenario) -> &Distribution<u32> {
    let count = scenario.subscriptions.subscriber_count.as_ref();
    count.unwrap_or(&scenario.access.grant_count)
}

fn draw_prefixes(key: RandomKey) -> Vec<String> {
    let bits = choose_value(key.derive_named("prefixes"), &PREFIX_SETS);
    let prefixes = VALUE_PREFIXES.iter().enumerate();
    prefixes
        .filter(|(index, _)| bits >> index & 1 == 1)
        .map(|(_, &prefix)| prefix.to_owned())
        .collect()
}

impl Generator<'_> {
    fn add_subscriptions(&mut self) {
        let count = get_subscriber_count(self.scenario);
        let keys = self.draw_fault_keys("subscriptions", FaultKind::Subscription, count);
        let common_key = self.key.derive_named("common queries");
        let is_common =
            self.features.is_swarm() && common_key.draw_below(SEEDS_PER_COMMON_QUERY) == 0;
        let mut subscribers = BTreeSet::new();
        for key in keys {
            let edit = self.targeting.draw_edit(FaultKind::Subscription, key);
            let notebook = edit.notebook;
            // An author has pending edits when its items leave, and a peer has removals to receive.
            let peer = self.targeting.draw_peer(edit.client, notebook, key);
            let mut candidates = [edit.client, peer];
            candidates.rotate_left(key.derive_named("role").draw_below(2) as usize);
            let is_allowed =
                |&client: &ClientId| self.features.is_allowed_on(client, FaultKind::Subscription);
            let mut members = candidates
                .into_iter()
                .chain(self.targeting.list_peers(peer, notebook));
            let Some(client) = members.find(is_allowed) else {
                continue;
            };
            self.add_query_changes(
                (client, notebook),
                subscribers.insert((client, notebook)),
                key,
            );
            for peer in self.targeting.list_peers(client, notebook) {
                let key = common_key.derive(notebook.0.into()).derive(peer.0.into());
                if is_common
                    && key.draw_bool(Probability::from_percent(75))
                    && subscribers.insert((peer, notebook))
                {
                    self.add_query(
                        VirtualTime::default(),
                        (peer, notebook),
                        Some(draw_prefixes(key)),
                    );
                }
            }
        }
    }

    /// Three in four new subscribers start with a query. The others start with the whole notebook.
    fn add_query_changes(&mut self, member: Member, is_new: bool, key: RandomKey) {
        let counts = &self.scenario.subscriptions.query_change_count;
        let change_count = counts
            .sample(key.derive_named("changes"))
            .min(MAX_ENTRY_COUNT);
        if is_new && (change_count == 0 || key.derive_named("initial").draw_below(4) != 0) {
            self.add_query(VirtualTime::default(), member, Some(draw_prefixes(key)));
        }
        for index in 0..change_count {
            let key = key.derive_named("change").derive(index.into());
            let at = self
                .targeting
                .draw_client_time(member.0, VirtualTime::default(), key);
            let at = at.min(self.end);
            let is_complete = key.derive_named("complete").draw_below(6) == 0;
            self.add_query(at, member, (!is_complete).then(|| draw_prefixes(key)));
            self.add_outage_around(at, member.0, key.derive_named("outage"));
            self.targeting.record_return(at, member.0);
        }
    }

    /// Half of the aimed changes happen offline, if the scenario has outages.
    fn add_outage_around(&mut self, at: VirtualTime, client: ClientId, key: RandomKey) {
        if !self.targeting.draw_is_aimed(key)
            || key.derive(0).draw_below(2) == 0
            || !self.features.is_allowed_on(client, FaultKind::Offline)
            || !super::is_fault_stated(self.scenario, FaultKind::Offline)
        {
            return;
        }
        let duration = self.draw_outage_duration(key).max(VirtualDuration(1));
        let start = VirtualTime(at.0.saturating_sub(key.derive(1).draw_below(duration.0)));
        self.add_offline_period(start, client, duration, key);
    }

    fn add_query(
        &mut self,
        at: VirtualTime,
        (client, notebook): Member,
        prefixes: Option<Vec<String>>,
    ) {
        let action = Subscribe {
            client,
            notebook,
            prefixes,
        };
        self.add_step(at, action.into());
    }
}
