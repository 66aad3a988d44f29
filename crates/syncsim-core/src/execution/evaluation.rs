//! Evaluating the oracles in their fixed order, so that the oracle that fails does not depend on
//! the number of clients.

use super::checkers::oracle::digest::Observation;
use super::checkers::oracle::view::{self, Evidence};
use super::checkers::oracle::{acknowledgement, convergence};
use super::simulation::{Abort, Simulation};
use crate::contract::FaultKind;
use crate::engine::Engine;
use crate::engine::invariant::Invariant;
use crate::id::ClientId;
use crate::ledger::Requirement;
use crate::model::Model;
use crate::result::{Coverage, HarnessErrorReason, Violation};

use crate::trace::TraceEvent;
use crate::trace::hasher::Tag;

/// With fewer edits, a correct engine may reject all of them, or lose all in crashes.
const MIN_CONCLUSIVE_EDIT_COUNT: usize = 20;

impl<E: Engine> Simulation<'_, E> {
    /// Judges the state `settled`, in which all clients have come to rest.
    pub(crate) fn check_final_state(
        &mut self,
        settled: &Observation<E::Model>,
        invariants: &[Invariant<'_>],
    ) -> Result<(), Abort> {
        self.groups = self.list_members();
        self.world.classify_edits();
        let due_edit_counts = self.get_evidence().count_due_edits();
        self.world.ledger.set_due_edit_counts(due_edit_counts);

        let ledger = &self.world.ledger;
        let coverage = &mut self.world.counters.coverage;
        convergence::check_groups(&self.model, ledger, &self.world.table, settled)?;
        for (notebook, state) in settled.list_agreed_states() {
            self.model
                .check_durability(notebook, state, ledger, coverage)?;
        }
        for (notebook, state) in settled.list_agreed_states() {
            self.model.check_state(notebook, state, ledger)?;
        }
        self.check_invariants(invariants, true)?;
        acknowledgement::check_edits(self.get_evidence())?;
        self.check_read_consistency(settled)
    }

    /// Judges the acknowledgements, reads and deliveries of the whole execution.
    pub(crate) fn check_history(&mut self, settled: &Observation<E::Model>) -> Result<(), Abort> {
        let mut coverage = std::mem::take(&mut self.world.counters.coverage);
        let result = self.check_claims_and_reads(settled, &mut coverage);
        self.world.counters.coverage = coverage;
        result?;
        Ok(self.world.finish_isolation(settled)?)
    }

    fn check_claims_and_reads(
        &self,
        settled: &Observation<E::Model>,
        coverage: &mut Coverage,
    ) -> Result<(), Box<Violation>> {
        let evidence = self.get_evidence();
        acknowledgement::check_claims(evidence, self.has_visible_edit, coverage)?;
        acknowledgement::check_local_delays(evidence, self.world.now, coverage)?;
        acknowledgement::check_resumed_edits(evidence, coverage)?;
        let mut states = settled.list_agreed_states();
        if self.contract.survived_faults.contains(&FaultKind::Wipe)
            && states.any(|(notebook, state)| self.model.shows_any_edit(notebook, state))
        {
            acknowledgement::check_backend_storage(evidence)?;
        }
        if E::Model::VIEW_SCHEMA.is_some() {
            view::check_reads(evidence, coverage)?;
        }
        Ok(())
    }

    fn get_evidence(&self) -> Evidence<'_> {
        Evidence {
            contract: &self.contract,
            ledger: &self.world.ledger,
            activity: &self.world.activity,
            view_log: &self.view_log,
            memberships: &self.world.access.memberships,
            restores: &self.world.backend_backups.restores,
        }
    }

    /// Reads every notebook on every process of `clients`, and hashes the digests.
    pub(crate) fn observe_clients(
        &mut self,
        clients: &[ClientId],
    ) -> Result<Observation<E::Model>, Abort> {
        let mut observation = Observation::new();
        let table = self.world.table.clone();
        let processes = clients
            .iter()
            .flat_map(|&client| table.list_node_processes(client.into()));
        for &process in processes {
            if self.world.processes[process].is_closed {
                continue;
            }
            let client = self.world.get_client_id(process);
            let number = self.world.processes[process].get_number();
            for notebook in self.list_accessible_notebooks(process) {
                let digest = observation.insert_state(
                    notebook,
                    client,
                    process,
                    self.read_notebook(process, notebook)?,
                );
                self.world
                    .tracer
                    .hasher
                    .update(Tag::Digest, number, digest.0 as u64);
                self.world.tracer.hasher.update(
                    Tag::Digest,
                    notebook.0.into(),
                    (digest.0 >> 64) as u64,
                );
                self.world
                    .record_trace(process, || TraceEvent::Digest { notebook, digest });
            }
        }
        Ok(observation)
    }

    pub(crate) fn check_not_vacuous(&self) -> Result<(), Abort> {
        let executed_count = self.executed_edit_count;
        let planned_count = self.planned_edit_count;
        let records = self.world.ledger.get_records();
        // A correct engine may reject any number of edits that a fault has affected.
        let list_permitted_edits = || {
            (records.iter()).filter(|record| {
                record.requirement != Requirement::Rejected || record.excuse.is_none()
            })
        };
        let count_edits = |requirement| {
            list_permitted_edits()
                .filter(|record| record.requirement == requirement)
                .count()
        };
        let has_required_edit = count_edits(Requirement::Required) > 0;
        let rejected_count = count_edits(Requirement::Rejected);
        // An engine may reject whatever is done offline.
        let min_count = MIN_CONCLUSIVE_EDIT_COUNT + self.world.activity.offline_edit_count as usize;
        // Without optimistic reads, or during a start, a crash can take any number of edits before one
        // is visible.
        let applied_count = list_permitted_edits()
            .filter(|record| !record.is_queued)
            .count();
        let must_show_optional_edits =
            applied_count >= min_count && self.get_evidence().promises_optimistic_reads();
        let message = if executed_count != planned_count {
            format!("only {executed_count} of the plan's {planned_count} edits were executed")
        } else if !has_required_edit && rejected_count >= min_count {
            format!(
                "the engine rejected {rejected_count} of the plan's {planned_count} edits and kept none, so nothing was checked"
            )
        } else if !self.has_visible_edit
            && (has_required_edit || records.is_empty() || must_show_optional_edits)
        {
            format!("none of the plan's {planned_count} edits was ever visible on a client")
        } else {
            return Ok(());
        };
        Err(Abort::from_reason(
            HarnessErrorReason::VacuousExecution,
            message,
        ))
    }
}
