//! Bulk steps, and the faults that make their edits travel together.
//!
//! A bulk step replaces an edit of an otherwise complete plan. It so inherits a process and a kind that
//! its author has, and the faults that are aimed at that edit.

use syncsim_core::contract::{FaultKind, ItemEffect, get_item_effect};
use syncsim_core::id::ClientId;
use syncsim_core::plan::action::{BulkEdit, JoinLate};
use syncsim_core::plan::{Action, EditIntent, MAX_DURATION};
use syncsim_core::random::RandomKey;
use syncsim_core::time::{VirtualDuration, VirtualTime};

use super::bulk_counts::draw_bulk_counts;
use super::faults::is_fault_stated;
use super::notebooks::Notebooks;
use super::{Generator, choose_value};

/// The limit of the content of each repeated edit. The count is what a bulk step tests.
const MAX_REPEATED_EDIT_BYTES: u32 = 16;

impl Generator<'_> {
    pub(super) fn add_bulk_steps(&mut self, notebooks: &Notebooks) {
        let counts = draw_bulk_counts(&self.scenario.bulk, self.key);
        for (effect, count) in [ItemEffect::Create, ItemEffect::Update]
            .into_iter()
            .zip(counts)
        {
            if count == 0 {
                continue;
            }
            let key = self.key.derive_named("bulk_step").derive(effect as u64);
            let Some((index, mut edit)) = self.draw_repeated_edit(effect, key) else {
                continue;
            };
            edit.size_bytes = edit.size_bytes.min(MAX_REPEATED_EDIT_BYTES);
            let start = self.steps[index].at;
            let duration = self
                .scenario
                .bulk
                .duration
                .sample(key.derive_named("duration"));
            let duration = duration.min(self.end - start);
            let peer = notebooks.draw_peer(edit.notebook, edit.client, key.derive_named("peer"));
            self.add_backlog_faults(edit.client, peer, start, start + duration, key);
            self.steps[index].action = BulkEdit {
                edit,
                count,
                duration,
            }
            .into();
        }
    }

    /// Returns an ordinary edit with `effect` and its index in `steps`, unless the plan has none.
    fn draw_repeated_edit(
        &self,
        effect: ItemEffect,
        key: RandomKey,
    ) -> Option<(usize, EditIntent)> {
        let edits = self.steps.iter().enumerate();
        let edits: Vec<_> = edits
            .filter_map(|(index, step)| match &step.action {
                Action::Edit(edit) if get_item_effect(&edit.kind) == effect => Some((index, edit)),
                _ => None,
            })
            .collect();
        let (index, edit) = (!edits.is_empty()).then(|| choose_value(key, &edits))?;
        Some((index, edit.clone()))
    }

    /// Puts the edits from `start` to `end` into one outbox of `author` in half of the seeds. Independently,
    /// `peer` gets them in one download after an outage, or as the history that it joins, in a third each.
    fn add_backlog_faults(
        &mut self,
        author: ClientId,
        peer: ClientId,
        start: VirtualTime,
        end: VirtualTime,
        key: RandomKey,
    ) {
        let key = key.derive_named("backlog");
        let author_return = (end + self.draw_outage_duration(key)).min(self.end);
        if key.derive(0).draw_below(2) == 0 && self.may_add_fault(author, FaultKind::Offline) {
            self.add_offline_period(start, author, author_return - start, key);
        }
        let peer_return = self.end;
        let joins_late = |action: &Action| *action == JoinLate { client: peer }.into();
        match key.derive(1).draw_below(3) {
            _ if peer == author => {}
            0 if self.may_add_fault(peer, FaultKind::Offline) => {
                self.add_offline_period(start, peer, peer_return - start, key.derive(1));
            }
            1 if self.may_add_fault(peer, FaultKind::LateJoin)
                && !self.clone_pairs.iter().any(|pair| pair.has_client(peer))
                && !self.steps.iter().any(|step| joins_late(&step.action)) =>
            {
                self.add_step(peer_return, JoinLate { client: peer }.into());
            }
            _ => {}
        }
    }

    fn may_add_fault(&self, client: ClientId, kind: FaultKind) -> bool {
        is_fault_stated(self.scenario, kind) && self.features.is_allowed_on(client, kind)
    }

    /// Adds time for the edits of the bulk steps to `timeout`, or to the contract's if that is higher. An engine
    /// may need a round trip and a sync for each.
    pub(super) fn extend_settlement_timeout(&self, timeout: VirtualDuration) -> VirtualDuration {
        let counts = self
            .steps
            .iter()
            .map(|step| u64::from(step.count_ids() - 1));
        let added_edit_count: u64 = counts.sum();
        if added_edit_count == 0 {
            return timeout;
        }
        let key = self.key.derive_named("bulk_timeout");
        let timeout_per_edit = self.scenario.bulk.timeout_per_edit.sample(key);
        let allowance = VirtualDuration(timeout_per_edit.0.saturating_mul(added_edit_count));
        let timeout = timeout.max(self.features.contract.max_convergence_time);
        (timeout + allowance.min(MAX_DURATION)).min(MAX_DURATION)
    }
}
