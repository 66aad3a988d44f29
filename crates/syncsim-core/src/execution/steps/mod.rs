//! Scheduling the steps of a plan, and ending their faults.

pub(crate) mod access;
pub(crate) mod access_state;
pub(crate) mod environment;

use self::environment::StepEnvironment;
use crate::id::NodeId;
use crate::index::ProcessIndex;
use crate::plan::{Plan, Step};
use crate::time::{VirtualDuration, VirtualTime};
use crate::trace::TraceEvent;
use crate::trace::hasher::Tag;
use crate::world::scheduler::pending::{Cause, Internal, Pending, PendingKind};
use crate::world::{AmbientFaults, World};

impl World {
    /// Queues the first step and the first start of every process.
    pub(crate) fn schedule_plan(&mut self, plan: &Plan) {
        for index in 0..plan.steps.len() as u32 {
            let step = &plan.steps[index as usize];
            let mut environment = self.create_environment(step, index, Cause::default());
            step.action.as_kind().prepare(&mut environment);
        }
        self.assign_initial_versions(plan);
        let clients = plan.clients.iter().map(|client| client.id.into());
        let table = self.table.clone();
        for node in std::iter::once(NodeId::Backend).chain(clients) {
            for &process in table.list_node_processes(node) {
                let delay = VirtualDuration::ZERO;
                self.schedule_internal(delay, process, Cause::default(), Internal::EndDowntime);
            }
        }
        self.schedule_step(plan, 0);
    }

    /// Returns the process whose state or device `step` changes.
    fn find_step_process(&self, step: &Step) -> Option<ProcessIndex> {
        if let Some(name) = step.action.as_kind().find_service() {
            return self.table.find_service(name);
        }
        let main_process = || Some(self.table.get_main_process(step.action.find_node()?));
        step.process.or_else(main_process)
    }

    fn schedule_step(&mut self, plan: &Plan, index: u32) {
        let Some(step) = plan.steps.get(index as usize) else {
            return;
        };
        let cause = Cause::from_key(self.seed_key.derive_named("step").derive(step.id.0.into()));
        let process = self.find_step_process(step).unwrap_or_default();
        self.scheduler.push_step(
            step.at,
            Pending {
                process,
                cause,
                kind: PendingKind::Internal(Internal::Step(index)),
            },
        );
    }

    pub(crate) fn handle_internal_event(
        &mut self,
        plan: &Plan,
        process: ProcessIndex,
        event: Internal,
        cause: Cause,
    ) {
        match event {
            Internal::Step(index) => {
                let step = &plan.steps[index as usize];
                self.tracer
                    .hasher
                    .update(Tag::Step, step.id.0.into(), self.now.0);
                self.record_trace(self.find_step_process(step), || TraceEvent::Step {
                    step: step.id,
                });
                let mut environment = self.create_environment(step, index, cause);
                step.action.as_kind().begin(&mut environment);
                self.schedule_step(plan, index + 1);
            }
            Internal::EndFault(index) => {
                let step = &plan.steps[index as usize];
                let mut environment = self.create_environment(step, index, cause);
                step.action.as_kind().end(&mut environment);
            }
            Internal::EndDowntime => self.processes[process].end_downtime(),
            Internal::ResumeBackend => self.resume_backend(process),
            Internal::Accept(connection) => self.accept_connection(process, connection, cause),
            Internal::CompleteSync { start_count } => {
                if self.processes[process].is_running_since(start_count) {
                    self.complete_sync(process, cause);
                }
            }
        }
    }

    /// Begins again the fault that the event `end`, an `Internal::EndFault`, has ended.
    pub(crate) fn repeat_fault(&mut self, plan: &Plan, end: &Pending) {
        let PendingKind::Internal(Internal::EndFault(index)) = end.kind else {
            unreachable!("the event is the end of a fault");
        };
        let step = &plan.steps[index as usize];
        let cause = Cause::from_key(end.cause.key.derive(self.now.0));
        (step.action.as_kind()).begin(&mut self.create_environment(step, index, cause));
    }

    fn create_environment<'a>(
        &'a mut self,
        step: &'a Step,
        step_index: u32,
        cause: Cause,
    ) -> StepEnvironment<'a> {
        StepEnvironment {
            process: self.find_step_process(step),
            world: self,
            step,
            step_index,
            cause,
        }
    }

    /// Ends every fault now. Returns the time at which the last delayed message or sync arrives.
    pub(crate) fn stop_faults(&mut self, plan: &Plan) -> VirtualTime {
        self.faults = AmbientFaults::default();
        self.deliver_all_late_revocations();
        self.processes
            .iter_mut()
            .for_each(|process| process.armed_crashes.clear());
        // Ending a `Restore` step queues a downtime, which the second pass ends.
        for (time, pending) in self.scheduler.take_all(self.now) {
            match pending.kind {
                PendingKind::Internal(event @ Internal::EndFault(_)) => {
                    self.handle_internal_event(plan, pending.process, event, pending.cause)
                }
                _ => self.scheduler.push(time, pending),
            }
        }
        let mut last_arrival = self.now;
        for (mut time, pending) in self.scheduler.take_all(self.now) {
            match pending.kind {
                PendingKind::Internal(Internal::EndDowntime) => time = self.now,
                kind if kind.is_timeout() => {}
                _ => last_arrival = last_arrival.max(time),
            }
            self.scheduler.push(time, pending);
        }
        last_arrival
    }
}
