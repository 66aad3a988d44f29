//! Finding a backend that acknowledges an edit which is only in its page cache.
//!
//! Any later sync repairs that, and so does a client that uploads the edit again. So the probe makes
//! further edits, and crashes the backend's process at the start of a sync. If the backend then acknowledges
//! such an edit beside unsynced writes, it loses power, and only new clients run.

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
use crate::time::{VirtualDuration, VirtualTime};
use crate::world::process::crash::Crash;
use crate::world::scheduler::pending::Cause;
use crate::world::storage::WRITEBACK_DELAY;

/// How often the probe checks whether its edit has been acknowledged.
const POLL_INTERVAL: VirtualDuration = VirtualDuration::from_secs(10);
/// The probe crashes the backend at each of the syncs for one edit, up to this many.
const MAX_SYNC_COUNT: u32 = 4;
/// The first edit meets a client's period at any phase, the second measures it, and the third uses it.
const MAX_EDIT_COUNT: u32 = 3;
/// An edit precedes the expected resend by this time, in which the backend crashes and restarts.
const RESEND_MARGIN: VirtualDuration = VirtualDuration::from_secs(15);
const OUTAGE_DURATION: VirtualDuration = VirtualDuration::from_secs(1);
/// The faults after which a client may resend before its next tick.
const RESEND_FAULTS: [FaultKind; 2] = [FaultKind::Offline, FaultKind::ClientCrash];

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
        self.resume_idle_system("unsynced_acknowledgement");
        let mut is_unsynced = false;
        // A commit may take several syncs, and become visible before any of them.
        for sync_count in 1..=MAX_SYNC_COUNT {
            let start_count = self.count_starts(&services);
            is_unsynced = self.provoke_unsynced_acknowledgement(&services, sync_count)?;
            if is_unsynced || self.count_starts(&services) == start_count {
                break;
            }
        }
        let settled = self.settle_probe_edits(
            "after the plan's steps, this check made further edits, and crashed the backend's process at \
             the start of a sync for each",
        )?;
        if !is_unsynced {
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

    /// Returns true if `services` acknowledge `repeated_edit` beside unsynced writes. If the writeback
    /// precedes that, the client may resend periodically, so the next edit is made just before its
    /// next resend can be due. That estimate of the period grows by each observed delay.
    fn provoke_unsynced_acknowledgement(
        &mut self,
        services: &[ProcessIndex],
        sync_count: u32,
    ) -> Result<bool, Abort> {
        let mut pause = VirtualDuration(0);
        for edit_count in 1.. {
            let change_counts = Vec::from_iter(
                (services.iter()).map(|&service| self.world.get_device(service).disk.change_count),
            );
            let edited_at = self.world.now;
            let start_count = self.count_starts(services);
            let acknowledged_at = self.repeat_edit_with_crashes(services, sync_count, None)?;
            let has_unsynced_writes =
                (services.iter().zip(change_counts)).any(|(&service, count)| {
                    (self.world.get_device(service).disk).has_unsynced_change_since(count)
                });
            let Some(acknowledged_at) = acknowledged_at.filter(|_| has_unsynced_writes) else {
                return Ok(false);
            };
            let delay = acknowledged_at - edited_at;
            if delay <= WRITEBACK_DELAY {
                break;
            }
            if edit_count == MAX_EDIT_COUNT {
                // If the first send also waits for a tick, the resend follows it by a whole period at every phase.
                if self.count_starts(services) > start_count
                    && let Some(fault) = self.select_resend_fault()
                {
                    self.repeat_edit_with_crashes(services, sync_count, Some(fault))?;
                }
                break;
            }
            pause = VirtualDuration(pause.0 + delay.0 - RESEND_MARGIN.0);
            self.run_until(acknowledged_at + pause)?;
        }
        Ok(true)
    }

    fn find_probe_author(&self) -> ProcessIndex {
        self.find_author(self.repeated_edit.as_ref().expect("an edit was selected"))
    }

    /// Draws one of `RESEND_FAULTS` that the author of `repeated_edit` survives.
    fn select_resend_fault(&self) -> Option<FaultKind> {
        let contract = self.world.get_contract(self.find_probe_author());
        let key = self.world.seed_key.derive_named("resend fault");
        let faults = (0..).zip(RESEND_FAULTS);
        faults
            .filter(|(_, fault)| contract.survived_faults.contains(fault))
            .min_by_key(|&(index, _)| key.derive(index))
            .map(|(_, fault)| fault)
    }

    /// Applies `fault`, which is one of `RESEND_FAULTS`, to the author of `repeated_edit`.
    fn provoke_resend(&mut self, fault: FaultKind) -> Result<(), Abort> {
        let author = self.find_probe_author();
        // The backend has started, but may not accept connections yet.
        self.run_until(self.world.now + RECOVERY_DOWNTIME)?;
        if fault == FaultKind::ClientCrash {
            self.restart_for_recovery(self.world.get_node_id(author), UnsyncedWrites::Keep)?;
        } else {
            let key = self.world.seed_key.derive_named("resend outage");
            let cause = Cause::from_key(key.derive(self.world.now.0));
            self.world.begin_outage(author, cause);
            self.world.break_connections(author, cause, |_, _| true);
            self.run_until(self.world.now + OUTAGE_DURATION)?;
            if self.world.get_device_mut(author).end_outage() {
                self.world
                    .notify_connectivity(author, true, cause.derive(u64::MAX));
            }
        }
        self.begin_idle_period(self.world.now);
        Ok(())
    }

    fn count_starts(&self, services: &[ProcessIndex]) -> u32 {
        (services.iter())
            .map(|&service| self.world.processes[service].get_start_count())
            .sum()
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

    /// Makes `repeated_edit`, and crashes each of `services` at its sync `sync_count`, if it may crash alone.
    /// After the first restart, the author gets `resend_fault`.
    /// Returns when the edit is acknowledged `backend`, if that is within the settlement timeout.
    fn repeat_edit_with_crashes(
        &mut self,
        services: &[ProcessIndex],
        sync_count: u32,
        mut resend_fault: Option<FaultKind>,
    ) -> Result<Option<VirtualTime>, Abort> {
        let start_count = self.count_starts(services);
        let trigger = CrashTrigger {
            after_effect: EffectKind::SyncStart,
            count: sync_count,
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
            if let Some(fault) = resend_fault.take_if(|_| self.count_starts(services) > start_count)
            {
                self.provoke_resend(fault)?;
            }
            self.run_until(self.world.now + POLL_INTERVAL)?;
        }
        for &service in services {
            self.world.processes[service].crashes.disarm_all();
        }
        let record = self.checkers.get_ledger().get_records().get(index);
        Ok(record.and_then(|record| record.acknowledged_backend_at))
    }
}
