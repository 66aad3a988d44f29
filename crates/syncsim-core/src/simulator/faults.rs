//! Starting and ending the faults that a plan's steps describe.

use super::network::Conditions;
use super::node::Crash;
use super::pending::{Cause, Input, Internal, Pending, PendingKind};
use super::storage::Disk;
use super::world::World;
use crate::contract::FaultKind;
use crate::distribution::Sampler;
use crate::id::{ClientId, NodeId};
use crate::plan::{Action, Plan, Step, UnsyncedWrites};
use crate::time::{VirtualDuration, VirtualTime};
use crate::trace::TraceEvent;
use crate::trace::hasher::Tag;

fn get_number(client: ClientId) -> u32 {
    NodeId::Client(client).to_number()
}

/// Returns the number of the node whose state `action` changes.
fn find_node(action: &Action) -> Option<u32> {
    match *action {
        Action::Edit(ref intent) => Some(get_number(intent.client)),
        Action::Offline { client, .. }
        | Action::ResetConnections { client }
        | Action::HalfOpenConnections { client, .. }
        | Action::Suspend { client, .. }
        | Action::JoinLate { client }
        | Action::Read { client, .. }
        | Action::Wipe { client, .. }
        | Action::Restore { client, .. } => Some(get_number(client)),
        Action::Crash { node, .. }
        | Action::ShiftClock { node, .. }
        | Action::DriftClock { node, .. } => Some(node.to_number()),
        Action::Network { .. }
        | Action::MessageFault(_)
        | Action::SyncLatency { .. }
        | Action::FaultPoint { .. } => None,
    }
}

impl World {
    /// Queues the first step and the first start of every node.
    pub(super) fn schedule_plan(&mut self, plan: &Plan) {
        for step in &plan.steps {
            if let Action::JoinLate { client } = step.action {
                self.nodes[get_number(client) as usize].downtime_count += 1;
            }
        }
        for node in
            std::iter::once(0).chain(plan.clients.iter().map(|client| get_number(client.id)))
        {
            self.schedule_internal(
                VirtualDuration::ZERO,
                node,
                Cause::default(),
                Internal::EndDowntime,
            );
        }
        self.schedule_step(plan, 0);
    }

    /// Steps precede other events of the same time, whichever steps came before.
    fn schedule_step(&mut self, plan: &Plan, index: u32) {
        let Some(step) = plan.steps.get(index as usize) else {
            return;
        };
        let cause = Cause::from_key(self.seed_key.derive_named("step").derive(step.id.0.into()));
        let node = find_node(&step.action).unwrap_or_default();
        self.queue.push_with_priority(
            step.at + self.plan_delay,
            Pending {
                node,
                cause,
                kind: PendingKind::Internal(Internal::Step(index)),
            },
        );
    }

    pub(super) fn handle_internal_event(
        &mut self,
        plan: &Plan,
        node: u32,
        event: Internal,
        cause: Cause,
    ) {
        match event {
            Internal::Step(index) => {
                let step = &plan.steps[index as usize];
                self.hasher.update(Tag::Step, step.id.0.into(), self.now.0);
                self.record_trace(find_node(&step.action), || TraceEvent::Step {
                    step: step.id,
                });
                self.apply_step(step, index, node, cause);
                self.schedule_step(plan, index + 1);
            }
            Internal::EndFault(index) => {
                self.end_fault(&plan.steps[index as usize], index, node, cause)
            }
            Internal::EndDowntime => self.nodes[node as usize].downtime_count -= 1,
            Internal::ResumeBackend => self.resume_backend(),
            Internal::Accept(connection) => self.accept_connection(node, connection, cause),
            Internal::CompleteSync { start_count } => {
                if self.nodes[node as usize].is_running_since(start_count) {
                    self.complete_sync(node, cause);
                }
            }
        }
    }

    fn apply_step(&mut self, step: &Step, index: u32, node: u32, cause: Cause) {
        let state = &mut self.nodes[node as usize];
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
                self.disconnect_device(node, silent, cause);
                end_delay = Some(duration);
            }
            Action::ResetConnections { .. } => {
                let broken_count = self.break_connections(node, cause, |_| true);
                self.counters
                    .count_fault(FaultKind::ConnectionReset, broken_count);
            }
            Action::HalfOpenConnections { notified, .. } => {
                let broken_count = self.break_connections(node, cause, |end| {
                    notified == Some(NodeId::from_number(end))
                });
                self.counters
                    .count_fault(FaultKind::HalfOpenConnection, broken_count);
            }
            Action::Suspend { duration, .. } => {
                self.suspend_device(node, cause);
                end_delay = Some(duration);
            }
            Action::JoinLate { .. } => {
                state.downtime_count -= 1;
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
                    None if state.is_running => state.triggered_crash = Some(crash),
                    // A power loss also empties the page cache of a process that has crashed.
                    None => _ = self.crash_disk(node, unsynced_writes, cause),
                }
            }
            Action::Wipe { downtime, .. } => {
                self.wipe_device(node, downtime, cause);
                self.counters.count_fault(FaultKind::Wipe, 1);
            }
            Action::Restore { backup_age, .. } => {
                let mut backup = state.disk.clone();
                backup.crash(UnsyncedWrites::Lose, cause.key);
                self.backups.insert(index, backup);
                end_delay = Some(backup_age);
            }
            Action::ShiftClock { offset, .. } => {
                state.clock.shift(offset);
                let fault = if state.start_count == 0 {
                    FaultKind::ClockOffset
                } else {
                    FaultKind::ClockJump
                };
                self.counters.count_fault(fault, 1);
            }
            Action::DriftClock {
                parts_per_million, ..
            } => {
                state.clock.set_drift(self.now, parts_per_million);
                self.counters.count_fault(FaultKind::ClockDrift, 1);
            }
            Action::Network {
                from,
                to,
                duration,
                ref condition,
            } => {
                self.conditions.activate(step.id, from, to, condition);
                end_delay = duration;
            }
            // `Conditions::new` has registered it, because a keyed fault applies at any time.
            Action::MessageFault(_) => {}
            Action::SyncLatency { ref latency } => self.sync_latency = Some(Sampler::new(latency)),
            Action::FaultPoint {
                ref name,
                probability,
            } => _ = self.fault_points.insert(name.clone(), probability),
        }
        if let Some(delay) = end_delay {
            self.schedule_internal(
                delay,
                node,
                cause.derive(u64::MAX),
                Internal::EndFault(index),
            );
        }
    }

    fn end_fault(&mut self, step: &Step, index: u32, node: u32, cause: Cause) {
        let state = &mut self.nodes[node as usize];
        match step.action {
            Action::Offline { .. } => {
                state.offline_count -= 1;
                if state.offline_count == 0 {
                    self.notify_connectivity(node, true, cause);
                }
            }
            Action::Suspend { .. } => {
                state.suspension_count -= 1;
                if state.suspension_count == 0 {
                    self.activity.record_suspension_change(node, self.now);
                    self.record_trace(node, || TraceEvent::Resumed);
                    self.record_client_resumption();
                }
            }
            Action::Restore { downtime, .. } => {
                let backup = self
                    .backups
                    .remove(&index)
                    .expect("the step has made its backup");
                self.replace_disk(node, backup, downtime, cause);
                self.counters.count_fault(FaultKind::Restore, 1);
                self.record_trace(node, || TraceEvent::Restored);
            }
            _ => self.conditions.deactivate(step.id),
        }
    }

    fn disconnect_device(&mut self, node: u32, is_silent: bool, cause: Cause) {
        self.counters.count_fault(FaultKind::Offline, 1);
        self.nodes[node as usize].offline_count += 1;
        if self.nodes[node as usize].offline_count == 1 {
            self.notify_connectivity(node, false, cause);
            let broken_count = self.break_connections(node, cause, |end| end == node || !is_silent);
            self.counters.count_fault(
                FaultKind::HalfOpenConnection,
                if is_silent { broken_count } else { 0 },
            );
        }
    }

    fn suspend_device(&mut self, node: u32, cause: Cause) {
        self.counters.count_fault(FaultKind::Suspension, 1);
        self.nodes[node as usize].suspension_count += 1;
        if self.nodes[node as usize].suspension_count == 1 {
            self.record_client_suspension();
            self.activity.record_suspension_change(node, self.now);
        }
        self.record_trace(node, || TraceEvent::Suspended);
        let is_silent = self.allows_half_open_connections;
        self.break_connections(node, cause, |end| end == node || !is_silent);
    }

    fn notify_connectivity(&mut self, node: u32, is_online: bool, cause: Cause) {
        self.record_trace(node, || TraceEvent::ConnectivityChanged { is_online });
        let start_count = self.nodes[node as usize].start_count;
        self.schedule_input(
            self.now,
            node,
            cause,
            Input::ConnectivityChanged {
                start_count,
                is_online,
            },
        );
    }

    pub(super) fn wipe_device(&mut self, node: u32, downtime: VirtualDuration, cause: Cause) {
        self.replace_disk(node, Disk::new(), downtime, cause);
        self.record_trace(node, || TraceEvent::Wiped);
    }

    fn replace_disk(&mut self, node: u32, disk: Disk, downtime: VirtualDuration, cause: Cause) {
        self.stop_node(node, downtime, cause);
        self.activity
            .record_disk_replacement(node, disk.change_count == 0);
        let state = &mut self.nodes[node as usize];
        state.disk = disk;
        state.disk_replacement_count += 1;
    }

    /// Applies a crash that a step or a trigger has decided on.
    pub(super) fn crash_node(&mut self, node: u32, crash: Crash) {
        let had_unsynced_writes = self.restart_node(node, crash);
        let is_torn = had_unsynced_writes && crash.unsynced_writes == UnsyncedWrites::Tear;
        self.counters
            .count_fault(FaultKind::TornWrite, is_torn.into());
        self.counters.count_fault(
            if node == 0 {
                FaultKind::BackendCrash
            } else {
                FaultKind::ClientCrash
            },
            1,
        );
    }

    /// Crashes a node without counting a fault. Returns whether it had unsynced writes.
    pub(super) fn restart_node(&mut self, node: u32, crash: Crash) -> bool {
        self.record_trace(node, || TraceEvent::Crashed);
        self.stop_node(node, crash.downtime, crash.cause);
        self.crash_disk(node, crash.unsynced_writes, crash.cause)
    }

    /// Applies a crash to the disk of a stopped node. Returns whether it had unsynced writes.
    fn crash_disk(&mut self, node: u32, unsynced_writes: UnsyncedWrites, cause: Cause) -> bool {
        let disk = &mut self.nodes[node as usize].disk;
        let had_unsynced_writes = disk.crash(unsynced_writes, cause.key);
        self.activity
            .record_crash(node, unsynced_writes, had_unsynced_writes);
        had_unsynced_writes
    }

    fn stop_node(&mut self, node: u32, downtime: VirtualDuration, cause: Cause) {
        self.hasher.update(Tag::Crash, node.into(), self.now.0);
        self.activity.record_stop(node, self.now);
        self.discard_deferred_effects(node);
        self.close_connections(node, cause);
        let state = &mut self.nodes[node as usize];
        (state.is_running, state.is_blocked) = (false, false);
        state.running_syncs.clear();
        state.downtime_count += 1;
        self.schedule_internal(downtime, node, cause, Internal::EndDowntime);
    }

    /// Ends every fault now. Returns the time at which the last delayed message or sync arrives.
    pub(super) fn stop_faults(&mut self, plan: &Plan) -> VirtualTime {
        self.conditions = Conditions::default();
        self.sync_latency = None;
        self.fault_points.clear();
        self.nodes
            .iter_mut()
            .for_each(|node| node.armed_crashes.clear());
        // Ending a `Restore` step queues a downtime, which the second pass ends.
        for (time, pending) in self.queue.take_all(self.now) {
            match pending.kind {
                PendingKind::Internal(event @ Internal::EndFault(_)) => {
                    self.handle_internal_event(plan, pending.node, event, pending.cause)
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
