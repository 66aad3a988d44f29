//! Byte streams. A stream is an ordered connection whose messages are segments of its bytes, so it
//! has the same faults, trace and evidence. An empty segment ends one direction.

use super::EndState;
use super::ends::End;
use super::stream_end::{SEND_TIMEOUT, StreamEnd};
use crate::engine::stream::ANY_PORT;
use crate::engine::{CloseReason, ConnectionId};
use crate::index::ProcessIndex;
use crate::world::World;
use crate::world::scheduler::pending::{Cause, Input};

impl End {
    pub(crate) fn get_stream_mut(&mut self) -> &mut StreamEnd {
        (self.stream.as_deref_mut()).expect("the connection is a stream")
    }
}

impl World {
    /// Makes the new `connection` a stream to `port`.
    pub(in crate::world) fn attach_stream(&mut self, connection: ConnectionId, port: u16) {
        for end in &mut self.connections[connection].ends {
            end.is_ordered = true;
            end.stream = Some(Box::new(StreamEnd::new(port)));
        }
    }

    pub(crate) fn is_stream(&self, connection: ConnectionId) -> bool {
        self.connections[connection].ends[0].stream.is_some()
    }

    /// Returns true, and marks the connecting end, if `connection` is a stream to a port on which
    /// `process` does not listen.
    pub(super) fn refuse_stream(
        &mut self,
        process: ProcessIndex,
        connection: ConnectionId,
    ) -> bool {
        let connecting_end = &mut self.connections[connection].ends[0];
        connecting_end.stream.as_deref_mut().is_some_and(|stream| {
            let ports = &self.processes[process].listening_ports;
            stream.is_refused = !ports.contains(&stream.port) && !ports.contains(&ANY_PORT);
            stream.is_refused
        })
    }

    /// Tells `sender` that its segment found no open end: with a reset if the peer has closed and can
    /// answer, and otherwise with a timeout.
    pub(crate) fn reject_segment(
        &mut self,
        sender: ProcessIndex,
        connection: ConnectionId,
        cause: Cause,
    ) {
        // The proxy reads and discards the rest of a request that it has answered.
        if self.proxy.has_failed(connection)
            && self.connections[connection].ends[0].process == sender
        {
            return;
        }
        let peer_end = self.get_ends(connection, sender).1;
        let peer = peer_end.process;
        let is_closed = peer_end.state == EndState::Closed;
        // The operating system answers for a process whose end has not reset the stream.
        let can_answer = !peer_end.get_stream_mut().resets_on_exit
            && !self.processes[peer].is_running()
            && self.get_device(peer).is_online()
            || self.is_reachable(peer);
        if is_closed && can_answer && self.is_reachable(sender) {
            return self.notify_closed_in_order(connection, sender, CloseReason::Reset, cause);
        }
        let now = self.now;
        let stream = self.get_ends(connection, sender).0.get_stream_mut();
        if let Some(timeout) = stream.send_timeout {
            stream.retransmission_end.get_or_insert(now + timeout);
        }
        let timeout = stream.send_timeout.unwrap_or(SEND_TIMEOUT);
        let timed_out = Input::Closed(connection, CloseReason::TimedOut);
        self.schedule_timeout(timeout, sender, cause, timed_out);
    }

    /// Returns true if a timeout that is due for `process` is that of a keepalive which no longer applies.
    /// It has been disabled, or the end retransmits, during which TCP sends no keepalive.
    pub(crate) fn is_timeout_obsolete(
        &self,
        process: ProcessIndex,
        connection: ConnectionId,
    ) -> bool {
        let mut ends = self.connections[connection].ends.iter();
        let stream = ends
            .find(|end| end.process == process)
            .and_then(|end| end.stream.as_ref());
        stream.is_some_and(|stream| match stream.retransmission_end {
            Some(end_time) => end_time > self.now,
            None => stream.is_keepalive_canceled && stream.send_capacity > 0,
        })
    }

    /// Lets the peer of `process` write `byte_count` more bytes, unless the stream is broken.
    pub(in crate::world) fn send_window_update(
        &mut self,
        process: ProcessIndex,
        connection: ConnectionId,
        byte_count: u32,
    ) {
        if !self.connections[connection].is_broken {
            let peer = self.get_ends(connection, process).1.process;
            let cause = self.derive_message_cause(peer, false);
            let update = Input::WindowUpdate {
                connection,
                byte_count,
            };
            let delay = self.draw_control_delay(process, peer, cause);
            self.schedule_input(self.now + delay, peer, cause, update);
        }
    }
}
