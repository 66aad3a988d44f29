//! Finding a client whose connected tabs do not upload the edit of a tab that has closed.
//!
//! Every start and every reconnection repairs that, and few plans have neither after their last edit. So
//! the probe makes one more edit on the idle system, in a tab that closes before it can have sent it.

use super::control_edits::simplify_intent;
use crate::contract::{FaultKind, ItemEffect};
use crate::engine::Engine;
use crate::execution::simulation::{Abort, Simulation};
use crate::id::ClientId;
use crate::plan::EditIntent;
use crate::time::VirtualDuration;

/// The downtime of the reload, and the shortest time between two checks for an acknowledgement.
const MIN_INTERVAL: VirtualDuration = VirtualDuration(1_000);
/// The probe runs in the seeds with this `draw_wipe_form`, 1 in 8, which have no probe of the backend.
const WIPE_FORM: u64 = 2;

impl<E: Engine> Simulation<'_, E> {
    /// It changes the settled state, so it follows the other oracles.
    pub(in crate::execution) fn check_closed_tab(&mut self) -> Result<(), Abort> {
        if self.draw_wipe_form() != WIPE_FORM {
            return Ok(());
        }
        let Some(intent) = self.select_tab_edit() else {
            return Ok(());
        };
        let tab = self.find_author(&intent);
        let cause = self.derive_recovery_cause("closed tab", tab);
        self.repeated_edit = Some(intent);
        self.resume_idle_system("closed_tab");
        // A connection that has timed out during the drain must be open again before the edit.
        self.run_until(self.world.now + self.get_settlement_timeout())?;
        self.world.reload_process(tab, MIN_INTERVAL, cause);
        self.advance_device(tab)?;
        self.run_until(self.world.now + MIN_INTERVAL)?;
        self.run_edit_until_answer(self.world.get_contract(tab).persistence_delay)?;
        self.world.close_process(tab, cause.derive(1));
        self.advance_device(tab)?;
        self.settle_probe_edits(
            "after the plan's steps, this check reloaded a tab, made one more edit in it and closed it; the \
             other tabs must upload that edit, although they do not reconnect",
        )
        .map(drop)
    }

    /// Returns an edit of a client with several open tabs. It prefers a creation, which certainly
    /// changes the state.
    fn select_tab_edit(&self) -> Option<EditIntent> {
        let (_, intent) = (self.list_repeatable_edits())
            .filter(|(_, intent)| self.count_open_tabs(intent.client) > 1)
            .filter(|(_, intent)| {
                self.world
                    .contracts
                    .survives_fault(intent.client, FaultKind::Tab)
            })
            .max_by_key(|(_, intent)| intent.kind.get_properties().effect == ItemEffect::Create)?;
        Some(EditIntent {
            target: None,
            ..simplify_intent(intent)
        })
    }

    fn count_open_tabs(&self, client: ClientId) -> usize {
        let processes = self.world.table.list_node_processes(client.into());
        (processes.iter().copied())
            .filter(|&process| !self.world.processes[process].is_closed)
            .count()
    }

    /// Makes `repeated_edit`, and runs until it is acknowledged or rejected, for at most the
    /// `persistence_delay`.
    fn run_edit_until_answer(&mut self, persistence_delay: VirtualDuration) -> Result<(), Abort> {
        let index = self.checkers.get_ledger().get_records().len();
        let start = self.world.now;
        self.schedule_repeated_edit();
        while self.world.now < start + persistence_delay {
            let interval = VirtualDuration((self.world.now - start).0 / 8).max(MIN_INTERVAL);
            self.run_until(self.world.now + interval)?;
            let record = self.checkers.get_ledger().get_records().get(index);
            if record.is_some_and(|record| {
                (record.acknowledged_local_at)
                    .or(record.acknowledged_backend_at)
                    .or(record.rejected_at)
                    .is_some()
            }) {
                break;
            }
        }
        Ok(())
    }
}
