//! Opening, closing and breaking connections.

use std::collections::BTreeMap;

use super::PROMPT_LATENCY;
use crate::engine::{CloseReason, ConnectionId};
use crate::id::NodeId;
use crate::simulator::pending::{Cause, Input, Internal};
use crate::simulator::world::World;
use crate::time::{VirtualDuration, VirtualTime};
use crate::trace::TraceEvent;
use crate::trace::hasher::Tag;

/// The time after which the transport gives up on a message that it sent on a broken connection.
const SEND_TIMEOUT: VirtualDuration = VirtualDuration::from_secs(60);

/// The state of a connection as one node's engine knows it.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(in crate::simulator) enum EndState {
    /// The accepting node has not heard of the connection.
    Unknown,
    Opening,
    Open,
    Closed,
}

pub(in crate::simulator) struct End {
    pub(in crate::simulator) node: u32,
    pub(in crate::simulator) state: EndState,
    /// Nothing arrives at this end earlier. In ordered mode each message advances it.
    pub(super) earliest_arrival: VirtualTime,
    pub(super) last_send_time: VirtualTime,
    /// The number of messages sent to this end at `last_send_time`.
    pub(super) simultaneous_send_count: u32,
}

impl End {
    /// Returns the time at which a message arrives that is due at `time`.
    #[inline(always)]
    pub(super) fn reserve_arrival(&mut self, time: VirtualTime, is_ordered: bool) -> VirtualTime {
        let arrival = self.earliest_arrival.max(time);
        if is_ordered {
            self.earliest_arrival = arrival;
        }
        arrival
    }
}

pub(in crate::simulator) struct Connection {
    /// The connecting end, then the accepting end.
    pub(in crate::simulator) ends: [End; 2],
    /// Messages sent from now on are lost. Those in flight still reach an open end.
    pub(in crate::simulator) is_broken: bool,
}

impl Connection {
    /// Returns the end of `node`, then that of its peer.
    #[inline]
    pub(in crate::simulator) fn get_ends(&mut self, node: u32) -> (&mut End, &mut End) {
        let [first, second] = &mut self.ends;
        if first.node == node {
            (first, second)
        } else {
            (second, first)
        }
    }
}

impl World {
    #[inline]
    pub(in crate::simulator) fn get_ends(
        &mut self,
        connection: ConnectionId,
        node: u32,
    ) -> (&mut End, &mut End) {
        self.connections[connection.0 as usize].get_ends(node)
    }

    pub(in crate::simulator) fn create_connection(&mut self, node: u32, peer: u32) -> ConnectionId {
        let create_end = |node, state| End {
            node,
            state,
            earliest_arrival: VirtualTime(0),
            last_send_time: VirtualTime(0),
            simultaneous_send_count: 0,
        };
        let connection = ConnectionId(self.connections.len() as u32);
        let ends = [
            create_end(node, EndState::Opening),
            create_end(peer, EndState::Unknown),
        ];
        self.connections.push(Connection {
            ends,
            is_broken: false,
        });
        self.nodes[node as usize].connections.insert(connection);
        connection
    }

    pub(in crate::simulator) fn request_connection(
        &mut self,
        node: u32,
        connection: ConnectionId,
        cause: Cause,
    ) {
        let peer = self.get_ends(connection, node).1.node;
        self.hasher
            .update(Tag::Connect, connection.0.into(), peer.into());
        self.record_trace(node, || TraceEvent::Connecting {
            connection,
            peer: NodeId::from_number(peer),
        });
        if self.is_reachable(node) {
            self.schedule_internal(PROMPT_LATENCY, peer, cause, Internal::Accept(connection));
        } else {
            self.notify_closed(
                connection,
                node,
                PROMPT_LATENCY,
                CloseReason::Unreachable,
                cause,
            );
        }
    }

    pub(in crate::simulator) fn accept_connection(
        &mut self,
        node: u32,
        connection: ConnectionId,
        cause: Cause,
    ) {
        let can_accept =
            self.is_reachable(node) && !self.connections[connection.0 as usize].is_broken;
        let open_time = self.now + PROMPT_LATENCY;
        let (end, peer_end) = self.get_ends(connection, node);
        let peer = peer_end.node;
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
        self.nodes[node as usize].connections.insert(connection);
        self.schedule_input(self.now, node, cause.derive(0), Input::Opened(connection));
        self.schedule_input(open_time, peer, cause.derive(1), Input::Opened(connection));
    }

    /// Marks the end of `node` as closed. Returns the peer, unless the end was not in use.
    pub(in crate::simulator) fn close_end(
        &mut self,
        node: u32,
        connection: ConnectionId,
    ) -> Option<NodeId> {
        if !self.nodes[node as usize].connections.remove(&connection) {
            return None;
        }
        let (end, peer_end) = self.get_ends(connection, node);
        end.state = EndState::Closed;
        Some(NodeId::from_number(peer_end.node))
    }

    /// Tells the peer that `node` has closed its end, unless the connection is broken.
    pub(in crate::simulator) fn send_close(
        &mut self,
        node: u32,
        connection: ConnectionId,
        reason: CloseReason,
        cause: Cause,
    ) {
        if !std::mem::replace(&mut self.connections[connection.0 as usize].is_broken, true) {
            let peer = self.get_ends(connection, node).1.node;
            self.notify_closed_in_order(connection, peer, reason, cause);
        }
    }

    /// Closes the connections of a node that has stopped.
    pub(in crate::simulator) fn close_connections(&mut self, node: u32, cause: Cause) {
        for (connection, cause) in self.list_connection_causes(node, cause) {
            let (end, peer_end) = self.get_ends(connection, node);
            end.state = EndState::Closed;
            let peer = peer_end.node;
            self.send_close(
                node,
                connection,
                CloseReason::Reset,
                cause.derive(peer.into()),
            );
        }
        self.nodes[node as usize].connections.clear();
    }

    /// Returns the connections of `node`, each with a cause that differs from those of the other
    /// connections to the same peer. Connections to other peers do not change it.
    fn list_connection_causes(&mut self, node: u32, cause: Cause) -> Vec<(ConnectionId, Cause)> {
        let mut next_causes = BTreeMap::new();
        let derive_cause = |&connection: &ConnectionId| {
            let peer = self.connections[connection.0 as usize]
                .get_ends(node)
                .1
                .node;
            let next_cause = next_causes.entry(peer).or_insert(cause);
            let cause = *next_cause;
            next_cause.key = cause.key.derive_named("next connection");
            (connection, cause)
        };
        let connections = self.nodes[node as usize].connections.iter();
        connections.map(derive_cause).collect()
    }

    /// Breaks every connection of `node`. An end for whose node `is_notified` is false learns of it
    /// only after the transport timeout, or after it has sent.
    /// Returns the number of connections that had been intact.
    pub(in crate::simulator) fn break_connections(
        &mut self,
        node: u32,
        cause: Cause,
        is_notified: impl Fn(u32) -> bool,
    ) -> u64 {
        let mut broken_count = 0;
        for (connection, cause) in self.list_connection_causes(node, cause) {
            let state = &mut self.connections[connection.0 as usize];
            broken_count += u64::from(!std::mem::replace(&mut state.is_broken, true));
            let [first, second] = state.ends.each_ref().map(|end| end.node);
            for (end_node, peer) in [(first, second), (second, first)] {
                let cause = cause.derive(u64::from(end_node) << 32 | u64::from(peer));
                if is_notified(end_node) {
                    let delay = VirtualDuration::ZERO;
                    self.notify_closed(connection, end_node, delay, CloseReason::Reset, cause);
                } else {
                    let timed_out = Input::Closed(connection, CloseReason::TimedOut);
                    self.schedule_timeout(self.transport_timeout, end_node, cause, timed_out);
                }
            }
        }
        broken_count
    }

    /// Tells `node`, which has sent on the broken `connection`, even if it has no keepalive.
    pub(super) fn time_out_send(&mut self, node: u32, connection: ConnectionId, cause: Cause) {
        if SEND_TIMEOUT < self.transport_timeout {
            let timed_out = Input::Closed(connection, CloseReason::TimedOut);
            self.schedule_timeout(SEND_TIMEOUT, node, cause, timed_out);
        }
    }

    /// Closes the end of `node` after the messages that are ahead in an ordered connection.
    pub(super) fn notify_closed_in_order(
        &mut self,
        connection: ConnectionId,
        node: u32,
        reason: CloseReason,
        cause: Cause,
    ) {
        let backlog = self.get_ends(connection, node).0.earliest_arrival - self.now;
        self.notify_closed(connection, node, backlog.max(PROMPT_LATENCY), reason, cause);
    }

    pub(super) fn notify_closed(
        &mut self,
        connection: ConnectionId,
        node: u32,
        delay: VirtualDuration,
        reason: CloseReason,
        cause: Cause,
    ) {
        self.schedule_input(
            self.now + delay,
            node,
            cause,
            Input::Closed(connection, reason),
        );
    }

    pub(in crate::simulator) fn is_reachable(&self, node: u32) -> bool {
        let node = &self.nodes[node as usize];
        node.is_running && node.offline_count == 0 && node.suspension_count == 0
    }
}
