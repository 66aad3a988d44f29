//! Starting and ending the faults that a plan's steps describe.

use super::pending::{Cause, Input, Internal, Pending, PendingKind};
use super::process::Crash;
use super::world::{AmbientFaults, World};
use crate::contract::FaultKind;
use crate::distribution::Sampler;
use crate::id::NodeId;
use crate::index::ProcessIndex;
use crate::plan::{Action, Plan, Step, UnsyncedWrites};
use crate::time::{VirtualDuration, VirtualTime};
use crate::trace::TraceEvent;
use crate::trace::hasher::Tag;

impl World {
    /// Queues the first step and the first start of every process.
    pub(super) fn schedule_plan(&mut self, plan: &Plan) {
        for step in &plan.steps {
            if let Action::JoinLate { client } = step.action {
                for &process in self.table.list_node_processes(client.into()) {
                    self.processes[process].begin_downtime();
                }
            }
        }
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
        let main_process = || Some(self.table.get_main_process(step.action.find_node()?));
        step.process.or_else(main_process)
    }

    /// Steps precede other events of the same time, whichever steps came before.
    fn schedule_step(&mut self, plan: &Plan, index: u32) {
        let Some(step) = plan.steps.get(index as usize) else {
            return;
        };
        let cause = Cause::from_key(self.seed_key.derive_named("step").derive(step.id.0.into()));
        let process = self.find_step_process(step).unwrap_or_default();
        self.queue.push_with_priority(
            step.at + self.plan_delay,
            Pending {
                process,
                cause,
                kind: PendingKind::Internal(Internal::Step(index)),
            },
        );
    }

    pub(super) fn handle_internal_event(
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
                self.apply_step(step, index, process, cause);
                self.schedule_step(plan, index + 1);
            }
            Internal::EndFault(index) => {
                self.end_fault(&plan.steps[index as usize], index, process, cause)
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

    fn apply_step(&mut self, step: &Step, index: u32, process: ProcessIndex, cause: Cause) {
        let state = &mut self.processes[process];
        let mut end_delay = None;
        match step.action {
            Action::Edit(_) => {
                let cause = Cause::from_edit(cause.key);
                state.inbox.push_back((Input::Edit(index), cause));
            }
            Action::Read { message_count, .. } => state
                .inbox
                .push_back((Input::Read { message_count }, cause)),
            Action::Offline {
                duration, silent, ..
            } => {
                self.disconnect_device(process, silent, cause);
                end_delay = Some(duration);
            }
            Action::ResetConnections { .. } => {
                let broken_count = self.break_connections(process, cause, |_, _| true);
                self.counters
                    .count_fault(FaultKind::ConnectionReset, broken_count);
            }
            Action::HalfOpenConnections { notified, .. } => {
                let broken_count =
                    self.break_connections(process, cause, |node, _| notified == Some(node));
                self.counters
                    .count_fault(FaultKind::HalfOpenConnection, broken_count);
            }
            Action::Suspend { duration, .. } => {
                self.suspend_device(process, cause);
                end_delay = Some(duration);
            }
            Action::JoinLate { .. } => {
                self.visit_device_processes(process, |world, process| {
                    world.processes[process].end_downtime()
                });
                self.counters.count_fault(FaultKind::LateJoin, 1);
            }
            Action::Crash {
                trigger,
                unsynced_writes,
                downtime,
                ..
            } => {
                let crash = Crash {
                    unsynced_writes,
                    downtime,
                    cause,
                };
                match trigger {
                    Some(trigger) => state.armed_crashes.push((trigger, crash)),
                    None if state.is_running() => state.triggered_crash = Some(crash),
                    // A power loss also empties the page cache of a process that has crashed.
                    None => _ = self.crash_device(process, crash),
                }
            }
            Action::Wipe { downtime, .. } => {
                self.wipe_device(process, downtime, cause);
                self.counters.count_fault(FaultKind::Wipe, 1);
            }
            Action::Restore { backup_age, .. } => {
                let mut backup = self.get_device(process).disk.clone();
                backup.crash(UnsyncedWrites::Lose, cause.key);
                self.backups.insert(index, backup);
                end_delay = Some(backup_age);
            }
            Action::ShiftClock { offset, .. } => {
                let device = self.get_device_mut(process);
                device.clock.shift(offset);
                let fault = if !device.has_started() {
                    FaultKind::ClockOffset
                } else {
                    FaultKind::ClockJump
                };
                self.counters.count_fault(fault, 1);
            }
            Action::DriftClock {
                parts_per_million, ..
            } => {
                self.devices[state.get_device()]
                    .clock
                    .set_drift(self.now, parts_per_million);
                self.counters.count_fault(FaultKind::ClockDrift, 1);
            }
            Action::Network {
                from,
                to,
                duration,
                ref condition,
            } => {
                self.faults
                    .conditions
                    .activate(step.id, from, to, condition);
                end_delay = duration;
            }
            // `Conditions::new` has registered it, because a keyed fault applies at any time.
            Action::MessageFault(_) => {}
            Action::SyncLatency { ref latency } => {
                self.faults.sync_latency = Some(Sampler::new(latency))
            }
            Action::FaultPoint {
                ref name,
                probability,
            } => _ = self.faults.fault_points.insert(name.clone(), probability),
        }
        if let Some(delay) = end_delay {
            self.schedule_internal(
                delay,
                process,
                cause.derive(u64::MAX),
                Internal::EndFault(index),
            );
        }
    }

    fn end_fault(&mut self, step: &Step, index: u32, process: ProcessIndex, cause: Cause) {
        match step.action {
            Action::Offline { .. } => {
                if self.get_device_mut(process).end_outage() {
                    self.notify_connectivity(process, true, cause);
                }
            }
            Action::Suspend { .. } => {
                self.visit_device_processes(process, |world, process| {
                    world.processes[process].end_suspension()
                });
                if !self.processes[process].is_suspended() {
                    self.activity.record_suspension_change(process, self.now);
                    self.record_trace(process, || TraceEvent::Resumed);
                    self.record_client_resumption();
                }
            }
            Action::Restore { downtime, .. } => {
                let backup = self
                    .backups
                    .remove(&index)
                    .expect("the step has made its backup");
                self.replace_disk(process, backup, downtime, cause);
                self.counters.count_fault(FaultKind::Restore, 1);
                self.record_trace(process, || TraceEvent::Restored);
            }
            _ => self.faults.conditions.deactivate(step.id),
        }
    }

    fn disconnect_device(&mut self, process: ProcessIndex, is_silent: bool, cause: Cause) {
        self.counters.count_fault(FaultKind::Offline, 1);
        if self.get_device_mut(process).begin_outage() {
            self.notify_connectivity(process, false, cause);
            let broken_count =
                self.break_connections(process, cause, |_, is_local| is_local || !is_silent);
            self.counters.count_fault(
                FaultKind::HalfOpenConnection,
                if is_silent { broken_count } else { 0 },
            );
        }
    }

    fn suspend_device(&mut self, process: ProcessIndex, cause: Cause) {
        self.counters.count_fault(FaultKind::Suspension, 1);
        if !self.processes[process].is_suspended() {
            self.record_client_suspension();
            self.activity.record_suspension_change(process, self.now);
        }
        self.visit_device_processes(process, |world, process| {
            world.processes[process].begin_suspension()
        });
        self.record_trace(process, || TraceEvent::Suspended);
        let is_silent = self.allows_half_open_connections;
        self.break_connections(process, cause, |_, is_local| is_local || !is_silent);
    }

    fn notify_connectivity(&mut self, process: ProcessIndex, is_online: bool, cause: Cause) {
        self.record_trace(process, || TraceEvent::ConnectivityChanged { is_online });
        self.visit_device_processes(process, |world, process| {
            let input = Input::ConnectivityChanged {
                start_count: world.processes[process].get_start_count(),
                is_online,
            };
            let cause = world.derive_process_cause(process, cause);
            world.schedule_input(world.now, process, cause, input);
        });
    }

    /// Ends every fault now. Returns the time at which the last delayed message or sync arrives.
    pub(super) fn stop_faults(&mut self, plan: &Plan) -> VirtualTime {
        self.faults = AmbientFaults::default();
        self.processes
            .iter_mut()
            .for_each(|process| process.armed_crashes.clear());
        // Ending a `Restore` step queues a downtime, which the second pass ends.
        for (time, pending) in self.queue.take_all(self.now) {
            match pending.kind {
                PendingKind::Internal(event @ Internal::EndFault(_)) => {
                    self.handle_internal_event(plan, pending.process, event, pending.cause)
                }
                _ => self.queue.push(time, pending),
            }
        }
        let mut last_arrival = self.now;
        for (mut time, pending) in self.queue.take_all(self.now) {
            match pending.kind {
                PendingKind::Internal(Internal::EndDowntime) => time = self.now,
                kind if kind.is_timeout() => {}
                _ => last_arrival = last_arrival.max(time),
            }
            self.queue.push(time, pending);
        }
        last_arrival
    }
}
