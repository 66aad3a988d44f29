//! Telling a poll from a livelock by a control run: the same engine, restarted without its edits.
//!
//! A timer's rate and causal path cannot decide that, because an edit may restart a poll, and a
//! resend may use a timer that has run since the start.

use super::meter::{Excess, MIN_WINDOW, Overload};
use crate::contract::{AcknowledgementLevel, FaultKind};
use crate::engine::Engine;
use crate::oracle::settlement::ActivityEnd;
use crate::simulator::fresh_start::EmptyDisks;
use crate::simulator::simulation::{Abort, Simulation};

impl<E: Engine> Simulation<'_, E> {
    /// Judges the timers that stayed active after settlement. It restarts every process, so it
    /// follows the other oracles.
    pub(in crate::simulator) fn check_persistent_timers(&mut self) -> Result<(), Abort> {
        let overloads = std::mem::take(&mut self.idle.persistent_overloads);
        self.run_controls(overloads)
    }

    /// Fails unless each timer of `overloads` is about as active in a control run.
    pub(super) fn run_controls(&mut self, mut overloads: Vec<Overload>) -> Result<(), Abort> {
        let levels = &self.contract.acknowledgement_levels;
        let can_wipe_clients = self.contract.survived_faults.contains(&FaultKind::Wipe)
            && levels.contains(&AcknowledgementLevel::Backend);
        // Without the second control, these cannot be told from gossip of a state that is not empty.
        overloads.retain(|overload| can_wipe_clients || overload.excess != Excess::Unexplained);
        self.run_control(EmptyDisks::All, &mut overloads)?;
        // A download would start an echo again, so that control excuses no loop.
        let has_loop = overloads.iter().any(|overload| overload.is_loop);
        if can_wipe_clients && !has_loop {
            self.run_control(EmptyDisks::Clients, &mut overloads)?;
        }
        match (overloads.iter()).find(|overload| overload.is_loop == has_loop) {
            Some(overload) => Err(self.report_overload(overload, ActivityEnd::Control)),
            None => Ok(()),
        }
    }

    /// Removes the `overloads` that also occur after a restart with `empty_disks`.
    fn run_control(
        &mut self,
        empty_disks: EmptyDisks,
        overloads: &mut Vec<Overload>,
    ) -> Result<(), Abort> {
        if overloads.is_empty() {
            return Ok(());
        }
        let disks = self.restart_with_empty_disks(empty_disks)?;
        let timeout = self.world.now + self.get_settlement_timeout() + MIN_WINDOW;
        self.run_until(self.world.now + MIN_WINDOW)?;
        // A client that loads lazily polls only for what has been read.
        self.read_running_clients()?;
        while !overloads.is_empty() && self.world.now <= timeout {
            self.evaluate_meter();
            self.run_until(self.world.now + MIN_WINDOW)?;
            overloads.retain(|overload| {
                !self
                    .world
                    .timer_meter
                    .has_similar_activity(overload, self.world.now)
            });
        }
        self.restore_disks(disks)
    }
}
