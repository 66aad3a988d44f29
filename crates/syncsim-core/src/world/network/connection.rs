//! Opening, closing and breaking connections.

use std::collections::BTreeMap;

use super::PROMPT_LATENCY;
use super::conditions::Link;
use super::ends::{End, EndState};
use super::stream_end::SEND_TIMEOUT;
use crate::contract::{Contract, FaultKind, TransportMode};
use crate::engine::{CloseReason, ConnectionId};
use crate::id::NodeId;
use crate::index::ProcessIndex;
use crate::observation::Observation;
use crate::time::VirtualDuration;
use crate::trace::TraceEvent;
use crate::trace::hasher::Tag;
use crate::world::process::lifecycle::StopScope;
use crate::world::scheduler::pending::{Cause, Input, Internal};
use crate::world::{World, create_record};

impl World {
    #[inline]
    pub(crate) fn get_ends(
        &mut self,
        connection: ConnectionId,
        process: ProcessIndex,
    ) -> (&mut End, &mut End) {
        self.connections[connection].get_ends(process)
    }

    pub(in crate::world) fn create_connection(
        &mut self,
        process: ProcessIndex,
        peer: ProcessIndex,
    ) -> ConnectionId {
        let nodes = [process, peer].map(|process| self.get_node_id(process));
        let is_unordered =
            |contract: &Contract| contract.transport_mode == TransportMode::Unordered;
        let is_ordered = !self.contracts.holds_for_link(nodes, is_unordered);
        let connection = self
            .connections
            .insert(process, peer, is_ordered, &self.table);
        self.processes[process].connections.insert(connection);
        connection
    }

    pub(in crate::world) fn request_connection(
        &mut self,
        process: ProcessIndex,
        connection: ConnectionId,
        cause: Cause,
    ) {
        let peer = self.get_ends(connection, process).1.process;
        self.tracer.hasher.update(
            Tag::Connect,
            connection.0.into(),
            self.processes[peer].get_number(),
        );
        let peer_node = self.get_node_id(peer);
        if self.tracer.get_interest().trace {
            let event = TraceEvent::Connecting {
                connection,
                peer: peer_node,
                peer_process: self.table.find_process_name(peer).map(Into::into),
            };
            let record = create_record(
                &self.table,
                self.event_count,
                self.now,
                Some(process),
                event,
            );
            self.tracer.observer.record_trace(&record);
        }
        if self.proxy.is_enabled {
            self.observe(process, Observation::ConnectionAttempted);
        }
        if self.is_reachable(process) {
            let delay = self.draw_control_delay(process, peer, cause);
            self.schedule_internal(delay, peer, cause, Internal::Accept(connection));
        } else {
            self.notify_closed(
                connection,
                process,
                PROMPT_LATENCY,
                CloseReason::Unreachable,
                cause,
            );
        }
    }

    pub(super) fn draw_control_delay(
        &self,
        sender: ProcessIndex,
        receiver: ProcessIndex,
        cause: Cause,
    ) -> VirtualDuration {
        let link = Link {
            sender,
            receiver,
            is_ordered: true,
            table: &self.table,
        };
        self.faults.conditions.draw_control_delay(link, cause.key)
    }

    pub(crate) fn accept_connection(
        &mut self,
        process: ProcessIndex,
        connection: ConnectionId,
        cause: Cause,
    ) {
        let can_accept = self.is_reachable(process)
            && !self.connections[connection].is_broken
            && !self.is_partitioned(connection)
            && !self.refuse_stream(process, connection);
        let peer = self.get_ends(connection, process).1.process;
        let open_time = self.now + self.draw_control_delay(process, peer, cause);
        let (end, peer_end) = self.get_ends(connection, process);
        if !can_accept {
            return self.notify_closed(
                connection,
                peer,
                PROMPT_LATENCY,
                CloseReason::Unreachable,
                cause,
            );
        }
        end.state = EndState::Opening;
        peer_end.earliest_arrival = open_time;
        self.processes[process].connections.insert(connection);
        self.schedule_input(
            self.now,
            process,
            cause.derive(0),
            Input::Opened(connection),
        );
        self.schedule_input(open_time, peer, cause.derive(1), Input::Opened(connection));
    }

    /// Marks the end of `process` as closed. Returns the peer, unless the end was not in use.
    pub(crate) fn close_end(
        &mut self,
        process: ProcessIndex,
        connection: ConnectionId,
    ) -> Option<ProcessIndex> {
        if !self.processes[process].connections.remove(&connection) {
            return None;
        }
        let (end, peer_end) = self.get_ends(connection, process);
        end.state = EndState::Closed;
        Some(peer_end.process)
    }

    /// Tells the peer that `process` has closed its end, unless the connection is broken.
    pub(in crate::world) fn send_close(
        &mut self,
        process: ProcessIndex,
        connection: ConnectionId,
        reason: CloseReason,
        cause: Cause,
    ) {
        if !std::mem::replace(&mut self.connections[connection].is_broken, true) {
            let peer = self.get_ends(connection, process).1.process;
            self.notify_closed_in_order(connection, peer, reason, cause);
        }
    }

    /// Tells the peer that `process` has stopped, unless the connection is broken.
    pub(in crate::world) fn send_stop(
        &mut self,
        process: ProcessIndex,
        connection: ConnectionId,
        scope: StopScope,
        cause: Cause,
    ) {
        let stream = self.get_ends(connection, process).0.stream.as_ref();
        let is_orderly = scope == StopScope::Process
            && stream.is_some_and(|stream| !stream.resets_on_exit && stream.received.is_empty());
        let reason = match is_orderly {
            true => CloseReason::ClosedByPeer,
            false => CloseReason::Reset,
        };
        self.send_close(process, connection, reason, cause);
    }

    /// Closes the connections of a process that has stopped.
    pub(in crate::world) fn close_connections(
        &mut self,
        process: ProcessIndex,
        scope: StopScope,
        cause: Cause,
    ) {
        for (connection, cause) in self.list_connection_causes(process, cause) {
            let (end, peer_end) = self.get_ends(connection, process);
            end.state = EndState::Closed;
            let peer = peer_end.process;
            let cause = cause.derive(self.processes[peer].get_number());
            self.send_stop(process, connection, scope, cause);
        }
        self.processes[process].connections.clear();
    }

    /// Returns the connections of `process`, each with a cause that differs from those of the other
    /// connections to the same peer. Connections to other peers do not change it.
    fn list_connection_causes(
        &mut self,
        process: ProcessIndex,
        cause: Cause,
    ) -> Vec<(ConnectionId, Cause)> {
        let mut next_causes = BTreeMap::new();
        let derive_cause = |&connection: &ConnectionId| {
            let peer = self.connections[connection].get_ends(process).1.process;
            let next_cause = next_causes.entry(peer).or_insert(cause);
            let cause = *next_cause;
            next_cause.key = cause.key.derive_named("next connection");
            (connection, cause)
        };
        let connections = self.processes[process].connections.iter();
        connections.map(derive_cause).collect()
    }

    /// Breaks every connection of the device of `process`. `is_notified` receives an end's node and
    /// whether the end is on that device. If it returns false, the end learns of the break only after
    /// the transport timeout, or after it has sent.
    /// Returns the number of connections that had been intact.
    pub(crate) fn break_connections(
        &mut self,
        process: ProcessIndex,
        cause: Cause,
        is_notified: impl Fn(NodeId, bool) -> bool,
    ) -> u64 {
        let mut broken_count = 0;
        self.visit_device_processes(process, |world, process| {
            broken_count +=
                world.break_process_connections(process, cause, |_, _| true, &is_notified);
        });
        broken_count
    }

    /// Like [`World::break_connections`], for the connections of one process that `is_selected`.
    pub(super) fn break_process_connections(
        &mut self,
        process: ProcessIndex,
        cause: Cause,
        is_selected: fn(&Self, ConnectionId) -> bool,
        is_notified: impl Fn(NodeId, bool) -> bool,
    ) -> u64 {
        let mut broken_count = 0;
        for (connection, cause) in self.list_connection_causes(process, cause) {
            if !is_selected(self, connection) {
                continue;
            }
            let state = &mut self.connections[connection];
            broken_count += u64::from(!std::mem::replace(&mut state.is_broken, true));
            let [first, second] = state.ends.each_ref().map(|end| end.process);
            for (end_process, peer) in [(first, second), (second, first)] {
                let end_number = self.processes[end_process].get_number();
                let cause = cause.derive(end_number << 32 | self.processes[peer].get_number());
                if is_notified(self.get_node_id(end_process), end_process == process) {
                    let delay = VirtualDuration::ZERO;
                    self.notify_closed(connection, end_process, delay, CloseReason::Reset, cause);
                } else if let Some(timeout) = self.get_silence_timeout(end_process, connection) {
                    let timed_out = Input::Closed(connection, CloseReason::TimedOut);
                    self.schedule_timeout(timeout, end_process, cause, timed_out);
                }
            }
            self.lose_queued_messages(connection);
        }
        broken_count
    }

    /// Call it before the device of `process` loses power, which sends no reset. A peer that has a
    /// keepalive within `max_convergence_time` is still told at once, which only saves it that wait.
    pub(in crate::world) fn silence_idle_connections(
        &mut self,
        process: ProcessIndex,
        cause: Cause,
    ) {
        let may_be_half_open = |contract: &Contract| {
            contract
                .survived_faults
                .contains(&FaultKind::HalfOpenConnection)
        };
        if !self.contracts.has_any_client(may_be_half_open) {
            return;
        }
        self.visit_device_processes(process, |world, process| {
            for (connection, cause) in world.list_connection_causes(process, cause) {
                let (end, peer_end) = world.get_ends(connection, process);
                let peer = peer_end.process;
                // No fault makes a connection between two services half-open.
                let nodes = [end.node, peer_end.node];
                let has_client = nodes != [NodeId::Backend; 2];
                let timeout = world.get_silence_timeout(peer, connection);
                let is_silent = has_client
                    && world.contracts.holds_for_link(nodes, may_be_half_open)
                    && timeout.is_none_or(|timeout| {
                        timeout >= world.contracts.shared.max_convergence_time
                    });
                if is_silent
                    && !std::mem::replace(&mut world.connections[connection].is_broken, true)
                    && let Some(timeout) = timeout
                {
                    let cause = cause.derive(world.processes[peer].get_number());
                    let timed_out = Input::Closed(connection, CloseReason::TimedOut);
                    world.schedule_timeout(timeout, peer, cause, timed_out);
                }
                if is_silent {
                    world.lose_queued_messages(connection);
                }
            }
        });
    }

    /// Delays by `duration` whatever is sent now on a connection of the device of `process`.
    pub(crate) fn stall_connections(&mut self, process: ProcessIndex, duration: VirtualDuration) {
        self.visit_device_processes(process, |world, process| {
            for &connection in &world.processes[process].connections {
                for end in &mut world.connections[connection].ends {
                    end.earliest_arrival = end.earliest_arrival.max(world.now + duration);
                }
            }
        });
    }

    /// Returns the time until `process` learns that `connection` has broken silently, if it ever does.
    fn get_silence_timeout(
        &mut self,
        process: ProcessIndex,
        connection: ConnectionId,
    ) -> Option<VirtualDuration> {
        match &self.get_ends(connection, process).0.stream {
            Some(stream) => stream.get_silence_timeout(),
            None => Some(self.get_transport_timeout(process)),
        }
    }

    /// Tells `process`, which has sent on the broken `connection`, even if it has no keepalive.
    pub(super) fn time_out_send(
        &mut self,
        process: ProcessIndex,
        connection: ConnectionId,
        cause: Cause,
    ) {
        if self.is_stream(connection) {
            self.reject_segment(process, connection, cause);
        } else if SEND_TIMEOUT < self.get_transport_timeout(process) {
            let timed_out = Input::Closed(connection, CloseReason::TimedOut);
            self.schedule_timeout(SEND_TIMEOUT, process, cause, timed_out);
        }
    }

    /// Closes the end of `process` after the messages that are ahead in an ordered connection.
    pub(super) fn notify_closed_in_order(
        &mut self,
        connection: ConnectionId,
        process: ProcessIndex,
        reason: CloseReason,
        cause: Cause,
    ) {
        if self.links.is_empty() || !self.queue_close(connection, process, reason, cause) {
            self.notify_closed_after_arrivals(connection, process, reason, cause);
        }
    }

    /// Like [`World::notify_closed_in_order`], when no message is ahead in the queue of a link.
    pub(super) fn notify_closed_after_arrivals(
        &mut self,
        connection: ConnectionId,
        process: ProcessIndex,
        reason: CloseReason,
        cause: Cause,
    ) {
        let backlog = self.get_ends(connection, process).0.earliest_arrival - self.now;
        self.notify_closed(
            connection,
            process,
            backlog.max(PROMPT_LATENCY),
            reason,
            cause,
        );
    }

    pub(super) fn notify_closed(
        &mut self,
        connection: ConnectionId,
        process: ProcessIndex,
        delay: VirtualDuration,
        reason: CloseReason,
        cause: Cause,
    ) {
        self.schedule_input(
            self.now + delay,
            process,
            cause,
            Input::Closed(connection, reason),
        );
    }

    pub(in crate::world) fn is_reachable(&self, process: ProcessIndex) -> bool {
        let state = &self.processes[process];
        state.is_running() && !state.is_suspended() && self.get_device(process).is_online()
    }
}
