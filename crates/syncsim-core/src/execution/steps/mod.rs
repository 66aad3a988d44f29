//! Scheduling the steps of a plan, and ending their faults.

mod access;
pub(super) mod access_state;
mod environment;
mod subscription;

use self::access_state::AccessState;
use self::environment::StepEnvironment;
use super::simulation::Simulation;
use crate::engine::Engine;
use crate::id::NodeId;
use crate::index::ProcessIndex;
use crate::plan::{Plan, Step};
use crate::time::{VirtualDuration, VirtualTime};
use crate::trace::TraceEvent;
use crate::trace::hasher::Tag;
use crate::world::World;
use crate::world::faults::AmbientFaults;
use crate::world::scheduler::pending::{Cause, Internal, Pending, PendingKind};

/// The parts of an execution that the steps of its plan change.
pub(crate) struct StepRunner<'a> {
    plan: &'a Plan,
    world: &'a mut World,
    access: &'a mut AccessState,
}

impl<E: Engine> Simulation<'_, E> {
    #[inline]
    pub(super) fn get_step_runner(&mut self) -> StepRunner<'_> {
        StepRunner {
            plan: self.plan,
            world: &mut self.world,
            access: &mut self.access,
        }
    }
}

impl StepRunner<'_> {
    /// Queues the first step and the first start of every process.
    pub(super) fn schedule_plan(&mut self) {
        for index in 0..self.plan.steps.len() as u32 {
            let step = &self.plan.steps[index as usize];
            let mut environment = self.create_environment(step, index, Cause::default());
            step.action.as_kind().prepare(&mut environment);
        }
        self.world.assign_initial_versions(self.plan);
        let clients = self.plan.clients.iter().map(|client| client.id.into());
        let table = self.world.table.clone();
        for node in std::iter::once(NodeId::Backend).chain(clients) {
            for &process in table.list_node_processes(node) {
                let delay = VirtualDuration::ZERO;
                self.world.schedule_internal(
                    delay,
                    process,
                    Cause::default(),
                    Internal::EndDowntime,
                );
            }
        }
        self.schedule_step(0);
    }

    /// Returns the process whose state or device `step` changes.
    fn find_step_process(&self, step: &Step) -> Option<ProcessIndex> {
        if let Some(name) = step.action.as_kind().find_service() {
            return self.world.table.find_service(name);
        }
        let main_process = || Some(self.world.table.get_main_process(step.action.find_node()?));
        step.process.or_else(main_process)
    }

    fn schedule_step(&mut self, index: u32) {
        let Some(step) = self.plan.steps.get(index as usize) else {
            return;
        };
        let cause = Cause::from_key(
            self.world
                .seed_key
                .derive_named("step")
                .derive(step.id.0.into()),
        );
        let process = self.find_step_process(step).unwrap_or_default();
        self.world.scheduler.push_step(
            step.at,
            Pending {
                process,
                cause,
                kind: PendingKind::Internal(Internal::Step(index)),
            },
        );
    }

    pub(super) fn handle_internal_event(
        &mut self,
        process: ProcessIndex,
        event: Internal,
        cause: Cause,
    ) {
        match event {
            Internal::Step(index) => {
                let step = &self.plan.steps[index as usize];
                self.world
                    .tracer
                    .hasher
                    .update(Tag::Step, step.id.0.into(), self.world.now.0);
                let step_process = self.find_step_process(step);
                self.world
                    .record_trace(step_process, || TraceEvent::Step { step: step.id });
                let mut environment = self.create_environment(step, index, cause);
                step.action.as_kind().begin(&mut environment);
                self.schedule_step(index + 1);
            }
            Internal::EndFault(index) => {
                let step = &self.plan.steps[index as usize];
                let mut environment = self.create_environment(step, index, cause);
                step.action.as_kind().end(&mut environment);
            }
            Internal::EndDowntime => self.world.processes[process].end_downtime(),
            Internal::EndFreeze => self.world.resume_frozen_process(process),
            Internal::EndBackgroundTime => self.world.end_background_time(process, cause),
            Internal::ResumeBackend => self.world.resume_backend(process),
            Internal::Accept(connection) => {
                self.world.accept_connection(process, connection, cause)
            }
            Internal::FinishPacket(direction) => self.world.finish_packet(process, direction),
            Internal::CompleteSync { start_count } => {
                if self.world.processes[process].is_running_since(start_count) {
                    self.world.complete_sync(process, cause);
                }
            }
        }
    }

    fn create_environment<'a>(
        &'a mut self,
        step: &'a Step,
        step_index: u32,
        cause: Cause,
    ) -> StepEnvironment<'a> {
        StepEnvironment {
            process: self.find_step_process(step),
            plan: self.plan,
            world: self.world,
            access: self.access,
            step,
            step_index,
            cause,
        }
    }

    /// Ends every fault now. Returns the time at which the last delayed message or sync arrives, or the
    /// last paused thread continues.
    pub(super) fn stop_faults(&mut self) -> VirtualTime {
        let pause_end = self.world.faults.thread_pauses.get_latest_end();
        self.world.faults = AmbientFaults::new(self.world.contracts.clone());
        self.access.deliver_all_late_revocations(self.world);
        self.world
            .processes
            .iter_mut()
            .for_each(|process| process.crashes.disarm_all());
        // Ending a `Restore` step queues a downtime, which the second pass ends.
        for (time, pending) in self.world.scheduler.take_all(self.world.now) {
            match pending.kind {
                PendingKind::Internal(event @ Internal::EndFault(_)) => {
                    self.handle_internal_event(pending.process, event, pending.cause)
                }
                _ => self.world.scheduler.push(time, pending),
            }
        }
        let mut last_arrival = self.world.now.max(pause_end);
        for (mut time, pending) in self.world.scheduler.take_all(self.world.now) {
            match pending.kind {
                PendingKind::Internal(Internal::EndDowntime) => time = self.world.now,
                // Every app has returned to the foreground.
                PendingKind::Internal(Internal::EndBackgroundTime) => continue,
                // The deadline does not depend on what the engine has queued.
                PendingKind::Internal(Internal::FinishPacket(_)) => {}
                kind if kind.is_timeout() => {}
                _ => last_arrival = last_arrival.max(time),
            }
            self.world.scheduler.push(time, pending);
        }
        last_arrival
    }
}
