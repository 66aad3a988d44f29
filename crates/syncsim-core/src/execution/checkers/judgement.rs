//! Evaluates the oracles in their fixed order, so that the oracle that fails does not depend on the
//! number of clients.

use std::collections::BTreeMap;

use super::Checkers;
use super::oracle::classification::{self, FaultHistory};
use super::oracle::digest::ClientStates;
use super::oracle::view::promises_optimistic_reads;
use super::oracle::view::{self, Evidence};
use super::oracle::{acknowledgement, convergence};
use crate::contract::{Check, FaultKind};
use crate::excuse::ExcuseReason;
use crate::ledger::{EditRecord, Requirement};
use crate::model::Model;
use crate::result::{Coverage, Violation};
use crate::time::VirtualTime;

/// With fewer edits, a correct engine may reject all of them, or lose all in crashes.
const MIN_CONCLUSIVE_EDIT_COUNT: usize = 20;

impl Checkers {
    /// Decides which edits are required, and evaluates `convergence`, `durability` and `model`.
    pub(in crate::execution) fn check_final_state<M: Model>(
        &mut self,
        model: &mut M,
        settled: &ClientStates<M>,
    ) -> Result<(), Box<Violation>> {
        self.check_convergence(model, settled)?;
        self.check_durability(model, settled)?;
        (settled.list_agreed_states())
            .try_for_each(|(notebook, state)| model.check_state(notebook, state, &self.ledger))
    }

    /// Judges the state and the acknowledgements after the further edits of a probe. The coverage keeps
    /// its counts of the plan's edits, and a custom model may rely on being asked only once.
    ///
    /// It omits `model`, whose failures are shrunk through all stages. They would shrink to plans that
    /// leave their cause to the probe.
    pub(in crate::execution) fn check_probe_state<M: Model>(
        &mut self,
        model: &mut M,
        settled: &ClientStates<M>,
    ) -> Result<(), Box<Violation>> {
        let coverage = std::mem::take(&mut self.coverage);
        let mut result = self.check_convergence(model, settled);
        if M::VIEW_SCHEMA.is_some() {
            result = result.and_then(|()| self.check_durability(model, settled));
        }
        self.coverage = coverage;
        result.and_then(|()| self.check_acknowledged_edits())
    }

    fn check_durability<M: Model>(
        &mut self,
        model: &mut M,
        settled: &ClientStates<M>,
    ) -> Result<(), Box<Violation>> {
        settled
            .list_agreed_states()
            .try_for_each(|(notebook, state)| {
                model.check_durability(notebook, state, &self.ledger, &mut self.coverage)
            })
    }

    /// Decides which edits are required, and evaluates `convergence`.
    fn check_convergence<M: Model>(
        &mut self,
        model: &M,
        settled: &ClientStates<M>,
    ) -> Result<(), Box<Violation>> {
        let mut ledger = std::mem::take(&mut self.ledger);
        (self.get_fault_history()).classify_edits(ledger.get_records_mut());
        classification::count_edits(ledger.get_records(), &mut self.coverage);
        self.ledger = ledger;
        add_abandoned_count(
            &mut self.coverage.excused_edit_counts,
            self.abandoned_edit_count,
        );
        let due_edit_counts = self.get_evidence().count_due_edits();
        self.ledger.set_due_edit_counts(due_edit_counts);

        convergence::check_groups(model, &self.ledger, &self.table, settled)
    }

    /// Checks that each edit has reached the levels that the contract declares.
    pub(in crate::execution) fn check_acknowledged_edits(&self) -> Result<(), Box<Violation>> {
        acknowledgement::check_edits(self.get_evidence())
    }

    /// Judges the sync statuses up to `now`, which is the end of settlement.
    pub(in crate::execution) fn check_sync_statuses<M: Model>(
        &mut self,
        settled: &ClientStates<M>,
        now: VirtualTime,
    ) -> Result<(), Box<Violation>> {
        let report_count = self.sync_statuses.count_reports();
        if report_count == 0 {
            return Ok(());
        }
        self.coverage
            .count_check(&self.contracts, Check::SyncStatus, report_count);
        let evidence = self.get_evidence();
        self.sync_statuses.check_unconfirmed_edits(evidence, now)?;
        // A client without any notebook has nothing to sync, and the backend may refuse it.
        let is_member = |client| {
            (settled.list_variants()).any(|(_, variant)| variant.clients.contains(&client))
        };
        self.sync_statuses
            .check_settled_statuses(evidence, is_member, now)
    }

    /// Judges the acknowledgements, reads and deliveries up to `now`.
    pub(in crate::execution) fn check_history<M: Model>(
        &mut self,
        model: &M,
        settled: &ClientStates<M>,
        has_visible_edit: bool,
        now: VirtualTime,
    ) -> Result<(), Box<Violation>> {
        let mut coverage = std::mem::take(&mut self.coverage);
        let evidence = self.get_evidence();
        let check_claims_and_reads = |coverage: &mut Coverage| {
            acknowledgement::check_claims(evidence, has_visible_edit, coverage)?;
            acknowledgement::check_local_delays(evidence, now, coverage)?;
            acknowledgement::check_resumed_edits(evidence, coverage)?;
            let mut states = settled.list_agreed_states();
            if self
                .contracts
                .shared
                .survived_faults
                .contains(&FaultKind::Wipe)
                && states.any(|(notebook, state)| model.shows_any_edit(notebook, state))
            {
                acknowledgement::check_backend_storage(evidence)?;
            }
            match M::VIEW_SCHEMA {
                Some(_) => view::check_reads(evidence, coverage),
                None => Ok(()),
            }
        };
        let result = check_claims_and_reads(&mut coverage);
        self.coverage = coverage;
        result?;
        if M::VIEW_SCHEMA.is_some() {
            add_abandoned_count(
                &mut self.coverage.excused_read_counts,
                self.abandoned_read_count,
            );
        }
        self.finish_isolation(settled)
    }

    /// Returns why too few of the plan's edits have reached the engine, if that is so.
    pub(in crate::execution) fn describe_omitted_edits(
        &self,
        planned_count: u32,
        executed_count: u32,
    ) -> Option<String> {
        let abandoned_count = self.abandoned_edit_count;
        if executed_count != planned_count {
            Some(format!(
                "only {executed_count} of the plan's {planned_count} edits were executed"
            ))
        } else if 2 * abandoned_count > planned_count.into() {
            Some(format!(
                "{abandoned_count} of the plan's {planned_count} edits were skipped, because another process of the device wrote during each attempt to read"
            ))
        } else {
            None
        }
    }

    /// Returns true if some read had to show an edit, provided that each edit has an effect.
    pub(in crate::execution) fn expects_visible_edit(&self) -> bool {
        // Without optimistic reads, or during a start, a crash can take any number of edits before one
        // is visible.
        let applied_count = self.count_permitted_edits(|record| !record.is_queued);
        let must_show_optional_edits = applied_count >= self.compute_conclusive_count()
            && promises_optimistic_reads(&self.contracts.shared)
            && self.has_due_edit();
        self.has_required_edit()
            || self.ledger.get_records().is_empty()
            || (must_show_optional_edits && !self.has_many_rejections())
    }

    /// Returns true if nothing shows that the engine keeps edits. `has_visible_edit` tells whether any
    /// read has shown one, and `has_settled_edit` whether the final state does.
    pub(in crate::execution) fn has_kept_no_edit(
        &self,
        has_visible_edit: bool,
        has_settled_edit: bool,
    ) -> bool {
        let mut records = self.ledger.get_records().iter();
        // A rejected edit may have been visible, but has not taken effect.
        let has_taken_effect = has_settled_edit
            || (has_visible_edit && records.all(|record| record.rejected_at.is_none()));
        !self.has_required_edit() && (!has_taken_effect || self.has_many_rejections())
    }

    fn has_required_edit(&self) -> bool {
        self.count_permitted_edits(|record| record.requirement == Requirement::Required) > 0
    }

    pub(in crate::execution) fn has_many_rejections(&self) -> bool {
        self.count_permitted_edits(|record| record.requirement == Requirement::Rejected)
            >= self.compute_conclusive_count()
    }

    /// An engine may reject whatever is done offline.
    fn compute_conclusive_count(&self) -> usize {
        MIN_CONCLUSIVE_EDIT_COUNT + self.activity.offline_edit_count as usize
    }

    /// Counts the edits that match `predicate`. A correct engine may reject any number of edits that a
    /// fault has affected, so those do not count.
    fn count_permitted_edits(&self, predicate: impl Fn(&EditRecord) -> bool) -> usize {
        (self.ledger.get_records().iter())
            .filter(|record| record.requirement != Requirement::Rejected || record.excuse.is_none())
            .filter(|record| predicate(record))
            .count()
    }

    /// Returns true if the read before some edit had to show an earlier edit of its process.
    fn has_due_edit(&self) -> bool {
        let mut first_edits = BTreeMap::new();
        self.ledger.get_records().iter().any(|record| {
            let start = (record.client, record.start_count);
            let first_edit = *first_edits.entry(start).or_insert(record.id);
            first_edit != record.id && self.ledger.is_due_before(first_edit, record.id)
        })
    }

    pub(super) fn get_fault_history(&self) -> FaultHistory<'_> {
        FaultHistory {
            contracts: &self.contracts,
            activity: &self.activity,
            view_log: &self.view_log,
            memberships: &self.memberships,
            subscriptions: &self.subscriptions,
            restores: &self.restores,
        }
    }

    fn get_evidence(&self) -> Evidence<'_> {
        Evidence {
            contracts: &self.contracts,
            ledger: &self.ledger,
            activity: &self.activity,
            view_log: &self.view_log,
            memberships: &self.memberships,
            subscriptions: &self.subscriptions,
            transfer_allowance: &self.transfer_allowance,
            restores: &self.restores,
        }
    }
}

fn add_abandoned_count(excused_counts: &mut BTreeMap<String, u64>, count: u64) {
    if count > 0 {
        excused_counts.insert(ExcuseReason::ConcurrentWrite.to_string(), count);
    }
}
