//! Ending a plan early, to see whether activity above the idle budget ends without edits and faults.
//!
//! A timer that is too fast for a poll, or an echo, would exhaust the events or the memory before the
//! barrier. A probe is an early barrier for them. The plan never continues after one: if it passes, the
//! plan is executed again without it, so a probe changes no execution but one that it fails.

use std::mem::take;

use super::CONFIRMING_WINDOW_COUNT;
use crate::engine::Engine;
use crate::execution::simulation::{Abort, Simulation};
use crate::world::scheduler::pending::{Internal, PendingKind};

impl<E: Engine> Simulation<'_, E> {
    /// Ends the execution, unless an earlier one has passed this probe.
    pub(super) fn probe_idleness(&mut self) -> Result<(), Abort> {
        let idle = &mut self.idle;
        let index = idle.probe_count;
        idle.probe_count += 1;
        if !idle.passed_probes.contains(index) {
            let has_polling_loop = self.run_probe()?;
            let passed_probes = self.idle.passed_probes.add_probe(has_polling_loop);
            return Err(Abort::ProbePassed(passed_probes.into()));
        }
        if idle.passed_probes.has_polling_loop(index) {
            let loops = idle.overloads.iter().filter(|overload| overload.is_loop);
            (idle.probed_loops).extend(loops.map(|overload| overload.class));
        }
        self.restart_idle_measurement(None);
        Ok(())
    }

    /// Returns true if a loop of messages and timers lasts, and is no echo.
    fn run_probe(&mut self) -> Result<bool, Abort> {
        self.world.tracer.observer.begin_probe();
        self.begin_phase("idle_probe");
        (self.world.scheduler).take_matching(self.world.now, |kind| {
            matches!(
                kind,
                PendingKind::Deadline | PendingKind::Internal(Internal::Step(_))
            )
        });
        let overloads = take(&mut self.idle.overloads);
        let timeout = self.end_faults()?;
        self.idle.overloads = overloads;
        let polling_timers = &self.checkers.meters.timers.polling_timers;
        let known_polls = [&polling_timers[..], &self.idle.probed_loops].concat();
        let loops = self.wait_for_windows(timeout, CONFIRMING_WINDOW_COUNT, |overload| {
            overload.is_loop && !known_polls.contains(&overload.class)
        })?;
        let loops = self.wait_for_inactivity(loops)?;
        let has_lasting_loop = !loops.is_empty();
        // Without restarts, only the last stage can tell an echo from a poll.
        if self.survives_all_crashes() {
            self.run_controls(loops)?;
        }
        Ok(has_lasting_loop)
    }
}
