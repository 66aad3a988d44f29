//! The queries of clients that replicate only part of a notebook, and their changes.
//!
//! No member is exempt. If all members of a notebook end with a query, the simulator subscribes one of
//! them to everything at the barrier.

use std::collections::BTreeSet;

use syncsim_core::contract::FaultKind;
use syncsim_core::distribution::Distribution;
use syncsim_core::id::{ClientId, NotebookId};
use syncsim_core::plan::action::{Revoke, Subscribe, VALUE_PREFIXES};
use syncsim_core::plan::{Action, Step};
use syncsim_core::random::{Probability, RandomKey};
use syncsim_core::time::{VirtualDuration, VirtualTime};

use super::FaultGenerator;
use crate::generator::features::SUBSCRIPTIONS;
use crate::generator::reads::LOAD_TIME;
use crate::generator::{Generator, choose_value};
use crate::scenario::{MAX_ENTRY_COUNT, Scenario};

pub(super) const SUBSCRIPTION: FaultGenerator = FaultGenerator {
    is_stated: |scenario| !get_subscriber_count(scenario).is_zero(),
    add_initial_steps: Some(|generator| generator.add_subscriptions()),
    add_aimed_steps: None,
};

/// In one of this many swarm seeds, most members of an edited notebook start with a query, as in a real app.
const SEEDS_PER_COMMON_QUERY: u64 = 3;
/// A client may lack an item that is older than its latest change, or that any of its queries excludes. So in one
/// of this many seeds all queries share a prefix, and all changes happen in the first `1 / EARLY_PERIOD_DIVISOR`
/// of the plan. The later items with that prefix are stable: nothing excuses their loss.
const SEEDS_PER_STABLE_ITEMS: u64 = 3;
const EARLY_PERIOD_DIVISOR: u64 = 16;
const FINAL_REVOCATION_DURATION: VirtualDuration = VirtualDuration::from_secs(2);
/// Each is a set of [`VALUE_PREFIXES`], with one bit for each. The full set still excludes edge cases.
const PREFIX_SETS: [u8; 14] = [0, 1, 1, 2, 2, 4, 4, 3, 3, 5, 5, 6, 6, 7];

type Member = (ClientId, NotebookId);

fn get_subscriber_count(scenario: &Scenario) -> &Distribution<u32> {
    let count = scenario.subscriptions.subscriber_count.as_ref();
    count.unwrap_or(&scenario.access.grant_count)
}

impl Generator<'_> {
    /// Returns the index of the prefix that every query of the seed has, if it has stable items.
    fn find_stable_prefix(&self) -> Option<u64> {
        let key = self.key.derive_named("stable items");
        let index = key
            .derive_named("prefix")
            .draw_below(VALUE_PREFIXES.len() as u64);
        (key.draw_below(SEEDS_PER_STABLE_ITEMS) == 0).then_some(index)
    }

    fn draw_prefixes(&self, key: RandomKey) -> Vec<String> {
        let stable_bit = self.find_stable_prefix().map_or(0, |index| 1 << index);
        let bits = choose_value(key.derive_named("prefixes"), &PREFIX_SETS) | stable_bit;
        let prefixes = VALUE_PREFIXES.iter().enumerate();
        prefixes
            .filter(|(index, _)| bits >> index & 1 == 1)
            .map(|(_, &prefix)| prefix.to_owned())
            .collect()
    }

    fn add_subscriptions(&mut self) {
        let count = get_subscriber_count(self.scenario);
        let keys = self.draw_fault_keys(SUBSCRIPTIONS, FaultKind::Subscription, count);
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
                        Some(self.draw_prefixes(key)),
                    );
                }
            }
        }
        if subscribers.is_empty() {
            return;
        }
        let subscribers = Vec::from_iter(subscribers);
        if !self.scenario.subscriptions.query_change_count.is_zero() {
            self.add_changes_without_access();
            self.add_final_change_without_access(&subscribers);
        }
        self.add_subscriber_restart(&subscribers);
    }

    /// In the second half of the plan, reads a subscriber before and after an offline restart. It must then show
    /// the items that it had stored.
    fn add_subscriber_restart(&mut self, subscribers: &[Member]) {
        let key = self.key.derive_named("subscriber restart");
        let (client, _) = choose_value(key, subscribers);
        let lead_time = self
            .features
            .contracts
            .get_contract(client)
            .persistence_delay
            + LOAD_TIME;
        let latest_time = self.end.0.saturating_sub(lead_time.0 + LOAD_TIME.0);
        let read_time =
            VirtualTime(latest_time - key.derive_named("time").draw_below(latest_time / 2));
        if latest_time > 0
            && self.targeting.draw_is_aimed(key)
            && self.add_offline_restart(read_time + lead_time, client, key)
        {
            self.add_read(read_time, client, 0);
        }
    }

    /// Aims a change at each period that ends with a grant. The client must use that query once it has access.
    fn add_changes_without_access(&mut self) {
        let periods = self.steps.iter().filter_map(|step| {
            let period = match step.action {
                Action::Grant(_) => VirtualTime::default()..step.at,
                Action::Revoke(revoke) => step.at..step.at + revoke.duration?,
                _ => return None,
            };
            Some((step.id, step.action.as_kind().find_membership()?, period))
        });
        for (id, member, period) in Vec::from_iter(periods) {
            let key = self
                .key
                .derive_named("change without access")
                .derive(id.0.into());
            if self.targeting.draw_is_aimed(key) {
                let delay = key
                    .derive_named("time")
                    .draw_below((period.end - period.start).0);
                self.add_query(
                    period.start + VirtualDuration(delay),
                    member,
                    Some(self.draw_prefixes(key)),
                );
            }
        }
    }

    /// Revokes a subscriber just before the barrier, and changes its query meanwhile. After an earlier revocation,
    /// a restart or a further change mostly repairs a stale query before any oracle demands the new one.
    fn add_final_change_without_access(&mut self, subscribers: &[Member]) {
        let key = self.key.derive_named("final change without access");
        let (client, notebook) = choose_value(key.derive_named("member"), subscribers);
        let revoke = Revoke {
            client,
            notebook,
            duration: Some(FINAL_REVOCATION_DURATION),
            is_notification_late: false,
        };
        let is_permanently_revoked = |step: &Step| {
            matches!(step.action, Action::Revoke(other)
                if other.duration.is_none() && (other.client, other.notebook) == (client, notebook))
        };
        let access = &self.scenario.access;
        if access.revoke_count.is_zero()
            || access.regrant_probability.is_zero()
            || !self.features.is_allowed_on(client, FaultKind::Revoke)
            || !self.features.is_allowed_on(client, FaultKind::Grant)
            || !self.targeting.draw_is_aimed(key)
            || key.derive_named("omitted").draw_below(2) == 0
            || self.end < FINAL_REVOCATION_DURATION.into()
            || self.steps.iter().any(is_permanently_revoked)
        {
            return;
        }
        self.add_step(
            VirtualTime(self.end.0 - FINAL_REVOCATION_DURATION.0),
            revoke.into(),
        );
        let at = VirtualTime(self.end.0 - FINAL_REVOCATION_DURATION.0 / 2);
        self.add_query(at, (client, notebook), Some(self.draw_prefixes(key)));
    }

    /// Three in four new subscribers start with a query. The others start with the whole notebook.
    fn add_query_changes(&mut self, member: Member, is_new: bool, key: RandomKey) {
        let counts = &self.scenario.subscriptions.query_change_count;
        let change_count = counts
            .sample(key.derive_named("changes"))
            .min(MAX_ENTRY_COUNT);
        if is_new && (change_count == 0 || key.derive_named("initial").draw_below(4) != 0) {
            self.add_query(
                VirtualTime::default(),
                member,
                Some(self.draw_prefixes(key)),
            );
        }
        for index in 0..change_count {
            let key = key.derive_named("change").derive(index.into());
            let at = self
                .targeting
                .draw_client_time(member.0, VirtualTime::default(), key);
            let at = if self.find_stable_prefix().is_some() {
                VirtualTime(at.0 / EARLY_PERIOD_DIVISOR)
            } else {
                at
            };
            let is_complete = key.derive_named("complete").draw_below(6) == 0;
            self.add_query(at, member, (!is_complete).then(|| self.draw_prefixes(key)));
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
