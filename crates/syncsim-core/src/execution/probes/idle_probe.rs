//! Interrupting a plan to see whether activity above the idle budget ends without edits and faults.
//!
//! A probe is an early barrier. A livelock fails there, before it has filled the memory. Any other
//! engine becomes idle or is found to poll, and the plan continues, delayed by the length of the probe.
//! A suspension or an outage that the probe has interrupted continues too.

use std::mem::take;

use crate::engine::Engine;
use crate::execution::checkers::meters::timer::Excess;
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
            .map(|process| take(&mut process.armed_crashes))
            .collect();

        let overloads = take(&mut self.idle.overloads);
        let timeout = self.end_faults()?;
        self.idle.overloads = overloads;
        let polling_timers = self.checkers.meters.timers.polling_timers.clone();
        let overloads = self.wait_until_idle(timeout, |overload| {
            overload.excess != Excess::Unexplained && !polling_timers.contains(&overload.class)
        })?;
        let classes = overloads.iter().map(|overload| overload.class);
        self.checkers.meters.timers.polling_timers.extend(classes);
        // The plan can continue after a control run only if the engine survives its restarts.
        if self.survives_all_crashes() {
            self.run_controls(overloads)?;
        }

        self.begin_phase("plan");
        self.restart_idle_measurement(None);
        let world = &mut self.world;
        world.faults = faults;
        for (process, crashes) in world.processes.iter_mut().zip(armed_crashes) {
            process.armed_crashes = crashes;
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
