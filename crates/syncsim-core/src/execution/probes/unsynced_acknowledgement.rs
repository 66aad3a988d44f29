//! Finding a backend that acknowledges an edit which is only in its page cache.
//!
//! Any later sync repairs that, and so does a client that uploads the edit again. So the probe makes one
//! more edit, and crashes the backend's process at the start of its sync. If the backend then acknowledges
//! the edit beside unsynced writes, it loses power, and only new clients run.

use super::control_edits::simplify_intent;
use crate::contract::{FaultKind, ItemEffect};
use crate::engine::Engine;
use crate::execution::recovery::RECOVERY_DOWNTIME;
use crate::execution::simulation::{Abort, Simulation};
use crate::id::NodeId;
use crate::index::ProcessIndex;
use crate::ledger::EditRecord;
use crate::plan::{CrashTrigger, EditIntent, EffectKind, UnsyncedWrites};
use crate::result::Oracle;
use crate::stage::RECOVERY_PROBE_SUFFIX;
use crate::time::VirtualDuration;
use crate::world::process::crash::Crash;

/// How often the probe checks whether its edit has been acknowledged.
const POLL_INTERVAL: VirtualDuration = VirtualDuration::from_secs(10);

impl<E: Engine> Simulation<'_, E> {
    /// It changes the settled state, so it follows the other oracles.
    pub(in crate::execution) fn check_unsynced_acknowledgement(&mut self) -> Result<(), Abort> {
        if !self.is_acknowledgement_probe_due() {
            return Ok(());
        }
        self.repeated_edit = self.select_probe_edit();
        if self.repeated_edit.is_none() {
            return Ok(());
        }
        let services = self
            .world
            .table
            .list_node_processes(NodeId::Backend)
            .to_vec();
        let change_counts = Vec::from_iter(
            (services.iter()).map(|&service| self.world.get_device(service).disk.change_count),
        );
        self.resume_idle_system("unsynced_acknowledgement");
        let is_acknowledged = self.repeat_edit_with_crashes(&services)?;
        let has_unsynced_writes = (services.iter().zip(change_counts)).any(|(&service, count)| {
            (self.world.get_device(service).disk).has_unsynced_change_since(count)
        });
        if !is_acknowledged || !has_unsynced_writes {
            return Ok(());
        }

        self.finish_recovery_stage()?;
        let clients = Vec::from_iter(self.plan.clients.iter().map(|client| client.id));
        let settled = self.observe_clients(&clients)?;
        if (settled.variants.values()).any(|variants| variants.len() > 1) {
            return Ok(());
        }
        self.begin_recovery_stage();
        self.limit_backend_writeback();
        self.restart_for_recovery(NodeId::Backend, UnsyncedWrites::Lose)?;
        self.check_backend_copy(&settled).map_err(|mut abort| {
            if let Abort::Violation(violation) = &mut abort && violation.oracle == Oracle::Recovery {
                violation.message.push_str(RECOVERY_PROBE_SUFFIX);
                violation.add_hint(
                    "before that, it made one more edit, and crashed the backend's process if that began a \
                     sync; a backend must sync what it has written or recovered before it acknowledges it",
                );
            }
            abort
        })
    }

    /// It is due in 1 seed of 4, and in 3 of 8 if the backend is known to leave writes unsynced. Those
    /// are not the seeds whose recovery stage has wiped all clients.
    fn is_acknowledgement_probe_due(&self) -> bool {
        let min_form = if self.has_backend_lost_writes { 5 } else { 6 };
        self.draw_wipe_form() >= min_form
            && self.may_check_backend_copy()
            && self.survives_fault(FaultKind::BackendCrash)
    }

    /// A write that the recovery stage has destroyed is usually that of the last edit, whose kind may be
    /// the only one without a sync. Otherwise it prefers a creation, which certainly changes the state.
    fn select_probe_edit(&self) -> Option<EditIntent> {
        let intents = self.list_permitted_edits().map(|(_, intent)| intent);
        let is_creation =
            |intent: &&EditIntent| intent.kind.get_properties().effect == ItemEffect::Create;
        let intent = match self.has_backend_lost_writes {
            true => intents.last(),
            false => intents.max_by_key(is_creation),
        }?;
        // Its target may have been deleted.
        Some(EditIntent {
            target: None,
            ..simplify_intent(intent)
        })
    }

    /// Makes `repeated_edit`, and crashes each of `services` at its next sync, if it may crash alone.
    /// Returns whether the edit is acknowledged `backend` within the settlement timeout.
    fn repeat_edit_with_crashes(&mut self, services: &[ProcessIndex]) -> Result<bool, Abort> {
        let trigger = CrashTrigger {
            after_effect: EffectKind::SyncStart,
            count: 1,
        };
        let main_process = self.world.table.get_main_process(NodeId::Backend);
        for &service in services {
            if service != main_process && !self.survives_fault(FaultKind::ServiceCrash) {
                continue;
            }
            let crash = Crash {
                unsynced_writes: UnsyncedWrites::Keep,
                downtime: RECOVERY_DOWNTIME,
                cause: self.derive_recovery_cause("unsynced acknowledgement", service),
                is_exit: false,
            };
            (self.world.processes[service].crashes).arm_crash(trigger, crash);
        }
        let index = self.checkers.get_ledger().get_records().len();
        let deadline = self.world.now + self.get_settlement_timeout();
        let has_record = |simulation: &Self, is_match: fn(&EditRecord) -> bool| {
            (simulation.checkers.get_ledger().get_records().get(index)).is_some_and(is_match)
        };
        self.repeat_edit()?;
        while self.world.now < deadline
            && !has_record(self, |record| {
                record
                    .acknowledged_backend_at
                    .or(record.rejected_at)
                    .is_some()
            })
        {
            self.run_until(self.world.now + POLL_INTERVAL)?;
        }
        for &service in services {
            self.world.processes[service].crashes.disarm_all();
        }
        Ok(has_record(self, |record| {
            record.acknowledged_backend_at.is_some()
        }))
    }
}
