//! Interrupting a plan to see whether activity above the idle budget ends without edits and faults.
//!
//! A probe is an early barrier: it holds the plan back and lifts its faults. A timer that is too fast for
//! a poll fails there. Any other engine continues the plan, delayed by the length of the probe, with the
//! suspensions and outages that the probe has interrupted. A timer that may be a poll costs no more than
//! one, so it starts no probe, and its control runs wait for the last stage.
//!
//! Only a loop of messages and timers cannot wait, because an echo would fill the memory. Its control
//! runs are the only faults before the barrier that are no steps, and a later violation names them.

use std::mem::take;

use super::CONFIRMING_WINDOW_COUNT;
use crate::engine::Engine;
use crate::execution::checkers::meters::timer::Overload;
use crate::execution::simulation::{Abort, Simulation};
use crate::plan::{Action, Plan};
use crate::world::scheduler::pending::{Internal, PendingKind};

impl<E: Engine> Simulation<'_, E> {
    pub(super) fn probe_idleness(&mut self) -> Result<(), Abort> {
        self.begin_phase("idle_probe");
        self.idle.probe_count += 1;
        let world = &mut self.world;
        let start = world.now;
        let postponed_events = world
            .scheduler
            .take_matching(start, |kind| is_postponed(self.plan, kind));
        let absence_ends =
            (world.scheduler).take_matching(start, |kind| is_absence_end(self.plan, kind));
        for &(time, event) in &absence_ends {
            world.scheduler.push(time, event);
        }
        let faults = take(&mut world.faults);
        let armed_crashes: Vec<_> = (world.processes.iter_mut())
            .map(|process| process.crashes.replace_armed(Default::default()))
            .collect();

        let overloads = take(&mut self.idle.overloads);
        let timeout = self.end_faults()?;
        self.idle.overloads = overloads;
        let polling_timers = self.checkers.meters.timers.polling_timers.clone();
        let loops = self.wait_for_windows(timeout, CONFIRMING_WINDOW_COUNT, |overload| {
            overload.is_loop && !polling_timers.contains(&overload.class)
        })?;
        if !loops.is_empty() {
            self.check_loops(loops)?;
        }

        self.begin_phase("plan");
        self.restart_idle_measurement(None);
        let world = &mut self.world;
        world.faults = faults;
        for (process, crashes) in world.processes.iter_mut().zip(armed_crashes) {
            process.crashes.replace_armed(crashes);
        }
        for (_, end) in &absence_ends {
            self.get_step_runner().repeat_fault(end);
        }
        let world = &mut self.world;
        // Each has scheduled an end after its whole duration.
        (world.scheduler).take_matching(world.now, |kind| is_absence_end(self.plan, kind));
        let events = [postponed_events, absence_ends].concat();
        world.scheduler.postpone_plan(events, world.now - start);
        Ok(())
    }

    fn check_loops(&mut self, loops: Vec<Overload>) -> Result<(), Abort> {
        let start = self.world.now;
        let loops = self.wait_for_inactivity(loops)?;
        let polling_timers = &mut self.checkers.meters.timers.polling_timers;
        polling_timers.extend(loops.iter().map(|overload| overload.class));
        // The plan can continue after a control run only if the engine survives its restarts.
        if self.survives_all_crashes() {
            self.run_controls(loops)?;
        }
        self.idle.loop_checks.push(start..self.world.now);
        Ok(())
    }

    /// Returns a line for each probe that may have added faults to the plan.
    pub(in crate::execution) fn describe_probe_faults(&self) -> impl Iterator<Item = String> {
        self.idle.loop_checks.iter().map(|period| format!("From {} to {}, an idle probe told a poll from an echo. It may have suspended the clients and restarted every process.", period.start, period.end))
    }
}

/// Returns true for the next step, the barrier and the ends of network conditions.
fn is_postponed(plan: &Plan, kind: PendingKind) -> bool {
    match kind {
        PendingKind::Deadline | PendingKind::Internal(Internal::Step(_)) => true,
        PendingKind::Internal(Internal::EndFault(index)) => {
            plan.steps[index as usize].action.find_node().is_none()
        }
        PendingKind::Internal(_) | PendingKind::Input(_) | PendingKind::IdleCheck => false,
    }
}

fn is_absence_end(plan: &Plan, kind: PendingKind) -> bool {
    let PendingKind::Internal(Internal::EndFault(index)) = kind else {
        return false;
    };
    matches!(
        plan.steps[index as usize].action,
        Action::Suspend(_) | Action::Offline(_)
    )
}
