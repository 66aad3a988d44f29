//! Byte streams. A stream is an ordered connection whose messages are segments of its bytes, so it
//! has the same faults, trace and evidence. An empty segment ends one direction.

use std::collections::VecDeque;

use super::connection::{End, SEND_TIMEOUT};
use super::{EndState, PROMPT_LATENCY};
use crate::engine::stream::StreamError;
use crate::engine::{CloseReason, ConnectionId};
use crate::index::ProcessIndex;
use crate::simulator::pending::{Cause, Input};
use crate::simulator::world::World;
use crate::time::VirtualDuration;

/// The most bytes of one direction that are written and not yet read.
const WINDOW_BYTES: u32 = 128 << 10;

/// What one end of a stream has beyond that of a message connection.
pub(in crate::simulator) struct StreamEnd {
    pub(in crate::simulator) port: u16,
    pub(in crate::simulator) received: VecDeque<u8>,
    /// The bytes that may be written before the peer reports that it has read more.
    pub(in crate::simulator) send_capacity: u32,
    /// The bytes that were read and not yet reported to the peer.
    unreported_byte_count: u32,
    pub(in crate::simulator) keepalive: Option<VirtualDuration>,
    pub(in crate::simulator) has_shut_down: bool,
    pub(in crate::simulator) has_peer_shut_down: bool,
    /// Whether an `Input::Readable` is queued.
    pub(in crate::simulator) is_notification_queued: bool,
    pub(in crate::simulator) is_refused: bool,
    /// Set from the failure until the process closes the stream.
    pub(in crate::simulator) error: Option<StreamError>,
}

impl StreamEnd {
    /// Returns how long a silently broken stream stays unreported, or `None` for ever. A sender with
    /// a full buffer probes the peer's window.
    pub(super) fn get_silence_timeout(&self) -> Option<VirtualDuration> {
        let probe_timeout = (self.send_capacity == 0).then_some(SEND_TIMEOUT);
        probe_timeout.into_iter().chain(self.keepalive).min()
    }

    /// Moves received bytes into `buffer`. Returns their number, and the number of bytes that must
    /// now be reported to the peer as read.
    pub(in crate::simulator) fn take_bytes(&mut self, buffer: &mut [u8]) -> (usize, u32) {
        let length = buffer.len().min(self.received.len());
        buffer[..length].copy_from_slice(&self.received.make_contiguous()[..length]);
        self.received.drain(..length);
        if self.received.is_empty() {
            // Ends are never dropped, so none may keep its largest buffer.
            self.received = VecDeque::new();
        }
        self.unreported_byte_count += length as u32;
        if self.unreported_byte_count < WINDOW_BYTES / 2 {
            return (length, 0);
        }
        (length, std::mem::take(&mut self.unreported_byte_count))
    }
}

impl End {
    pub(in crate::simulator) fn get_stream_mut(&mut self) -> &mut StreamEnd {
        (self.stream.as_deref_mut()).expect("the connection is a stream")
    }
}

impl World {
    /// Makes the new `connection` a stream to `port`.
    pub(in crate::simulator) fn attach_stream(&mut self, connection: ConnectionId, port: u16) {
        for end in &mut self.connections[connection.0 as usize].ends {
            end.is_ordered = true;
            end.stream = Some(Box::new(StreamEnd {
                port,
                received: VecDeque::new(),
                send_capacity: WINDOW_BYTES,
                unreported_byte_count: 0,
                keepalive: None,
                has_shut_down: false,
                has_peer_shut_down: false,
                is_notification_queued: false,
                is_refused: false,
                error: None,
            }));
        }
    }

    pub(in crate::simulator) fn is_stream(&self, connection: ConnectionId) -> bool {
        self.connections[connection.0 as usize].ends[0]
            .stream
            .is_some()
    }

    /// Returns true, and marks the connecting end, if `connection` is a stream to a port on which
    /// `process` does not listen.
    pub(super) fn refuse_stream(
        &mut self,
        process: ProcessIndex,
        connection: ConnectionId,
    ) -> bool {
        let connecting_end = &mut self.connections[connection.0 as usize].ends[0];
        connecting_end.stream.as_deref_mut().is_some_and(|stream| {
            stream.is_refused = !self.processes[process]
                .listening_ports
                .contains(&stream.port);
            stream.is_refused
        })
    }

    /// Tells `sender` that its segment found no open end: with a reset if the peer has closed and can
    /// answer, and otherwise with a timeout.
    pub(in crate::simulator) fn reject_segment(
        &mut self,
        sender: ProcessIndex,
        connection: ConnectionId,
        cause: Cause,
    ) {
        let peer_end = self.get_ends(connection, sender).1;
        let peer = peer_end.process;
        if peer_end.state == EndState::Closed
            && self.is_reachable(sender)
            && self.is_reachable(peer)
        {
            self.notify_closed_in_order(connection, sender, CloseReason::Reset, cause);
        } else {
            let timed_out = Input::Closed(connection, CloseReason::TimedOut);
            self.schedule_timeout(SEND_TIMEOUT, sender, cause, timed_out);
        }
    }

    /// Lets the peer of `process` write `byte_count` more bytes, unless the stream is broken.
    pub(in crate::simulator) fn send_window_update(
        &mut self,
        process: ProcessIndex,
        connection: ConnectionId,
        byte_count: u32,
    ) {
        if !self.connections[connection.0 as usize].is_broken {
            let peer = self.get_ends(connection, process).1.process;
            let cause = self.derive_message_cause(peer, false);
            let update = Input::WindowUpdate {
                connection,
                byte_count,
            };
            self.schedule_input(self.now + PROMPT_LATENCY, peer, cause, update);
        }
    }
}
