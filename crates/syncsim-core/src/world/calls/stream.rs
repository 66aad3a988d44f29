//! The calls of [`WorldContext`] on listeners and byte streams.

use std::collections::VecDeque;
use std::time::Duration;

use super::WorldContext;
use crate::engine::stream::{StreamError, StreamId, StreamResult};
use crate::engine::{CloseReason, ConnectionId};
use crate::id::NodeId;
use crate::random::RandomKey;
use crate::world::network::{End, EndState, PACKET_BYTES};
use crate::world::process::handler::Choice;
use crate::world::scheduler::pending::Input;

/// One segment in this many is cut in two, and so is the remainder, again and again.
const SPLIT_DIVISOR: u64 = 4;
/// Half of the cuts fall within this many bytes of the start, where a frame has its header.
const HEADER_BYTES: usize = 8;

/// Listeners and byte streams. Their events go to
/// [`Node::handle_stream_event`](crate::engine::Node::handle_stream_event), and no call blocks.
impl WorldContext<'_> {
    pub fn listen(&mut self, port: u16) -> StreamResult<()> {
        let ports = &mut self.world.processes[self.world.handler.process].listening_ports;
        (ports.insert(port).then_some(())).ok_or(StreamError::AddressInUse)
    }

    pub fn close_listener(&mut self, port: u16) {
        let ports = &mut self.world.processes[self.world.handler.process].listening_ports;
        ports.remove(&port);
    }

    pub fn connect_stream(&mut self, peer: NodeId, port: u16) -> StreamId {
        let connection = self.connect(peer);
        self.create_stream(connection, port)
    }

    pub fn connect_stream_to_service(&mut self, name: &str, port: u16) -> StreamId {
        let connection = self.connect_to_service(name);
        self.create_stream(connection, port)
    }

    pub fn list_service_names(&self) -> impl Iterator<Item = &str> {
        let table = &self.world.table;
        let services = table.list_node_processes(NodeId::Backend).iter();
        services.map(|&service| table.rows[service].plan.name.as_str())
    }

    pub fn find_stream_service(&mut self, stream: StreamId) -> Option<u32> {
        let process = self.world.handler.process;
        let connection = self.world.connections.find_mut(stream.0)?;
        let peer = connection.get_ends(process).1.process;
        let mut services = self.world.table.list_node_processes(NodeId::Backend).iter();
        Some(services.position(|&service| service == peer)? as u32)
    }

    pub fn count_undelivered_bytes(&mut self, stream: StreamId) -> u32 {
        let end = self.find_open_stream_end(stream);
        end.map_or(0, |end| end.get_stream_mut().undelivered_byte_count)
    }

    pub fn read_stream(&mut self, stream: StreamId, buffer: &mut [u8]) -> StreamResult<usize> {
        let state = self.find_stream_end(stream)?.get_stream_mut();
        if state.received.is_empty() && !state.has_peer_shut_down {
            return Err(state.error.unwrap_or(StreamError::WouldBlock));
        }
        let (length, reported_byte_count) = state.take_bytes(buffer);
        if reported_byte_count > 0 {
            let process = self.world.handler.process;
            (self.world).send_window_update(process, stream.0, reported_byte_count);
        }
        Ok(length)
    }

    pub fn write_stream(&mut self, stream: StreamId, data: &[u8]) -> StreamResult<usize> {
        let state = self.find_open_stream_end(stream)?.get_stream_mut();
        let length = data.len().min(state.send_capacity as usize);
        if state.has_shut_down {
            return Err(StreamError::BrokenPipe);
        } else if length == 0 && !data.is_empty() {
            return Err(StreamError::WouldBlock);
        }
        state.send_capacity -= length as u32;
        state.undelivered_byte_count += length as u32;
        let mut remaining = &data[..length];
        // The reader must see the progress of a slow transfer, so each packet is a segment.
        let max_length = if self
            .world
            .is_bandwidth_limited(stream.0, self.world.handler.process)
        {
            PACKET_BYTES
        } else {
            length
        };
        while !remaining.is_empty() {
            let key = self.world.derive_choice(Choice::Segment).key;
            let segment_length = draw_segment_length(key, remaining.len().min(max_length));
            let (segment, rest) = remaining.split_at(segment_length);
            self.send(stream.0, segment);
            remaining = rest;
        }
        Ok(length)
    }

    pub fn shut_down_stream(&mut self, stream: StreamId) -> StreamResult<()> {
        let state = self.find_open_stream_end(stream)?.get_stream_mut();
        if !std::mem::replace(&mut state.has_shut_down, true) {
            self.send(stream.0, &[]);
        }
        Ok(())
    }

    pub fn close_stream(&mut self, stream: StreamId) -> StreamResult<()> {
        let state = self.find_stream_end(stream)?.get_stream_mut();
        let reason = if state.received.is_empty() {
            CloseReason::ClosedByPeer
        } else {
            CloseReason::Reset
        };
        self.release_stream(stream, reason)
    }

    pub fn reset_stream(&mut self, stream: StreamId) -> StreamResult<()> {
        self.release_stream(stream, CloseReason::Reset)
    }

    pub fn set_stream_keepalive(
        &mut self,
        stream: StreamId,
        timeout: Duration,
    ) -> StreamResult<()> {
        let is_enabled = timeout != Duration::MAX;
        let state = self.find_stream_end(stream)?.get_stream_mut();
        let was_enabled = state.keepalive.is_some();
        state.keepalive = is_enabled.then(|| timeout.into());
        if is_enabled != was_enabled {
            // Without `send_timeout`, nothing tells the timeout of a lost segment from a keepalive's.
            state.is_keepalive_canceled = was_enabled && state.send_timeout.is_some();
        }
        let world = &mut *self.world;
        if is_enabled && world.connections[stream.0].is_broken {
            let cause = world.derive_choice(Choice::Timer);
            let timed_out = Input::Closed(stream.0, CloseReason::TimedOut);
            world.schedule_timeout(timeout.into(), world.handler.process, cause, timed_out);
        }
        Ok(())
    }

    pub fn set_stream_send_timeout(
        &mut self,
        stream: StreamId,
        timeout: Duration,
    ) -> StreamResult<()> {
        self.find_stream_end(stream)?.get_stream_mut().send_timeout = Some(timeout.into());
        Ok(())
    }

    pub fn set_stream_reset_on_exit(
        &mut self,
        stream: StreamId,
        should_reset: bool,
    ) -> StreamResult<()> {
        self.find_stream_end(stream)?
            .get_stream_mut()
            .resets_on_exit = should_reset;
        Ok(())
    }

    fn create_stream(&mut self, connection: ConnectionId, port: u16) -> StreamId {
        // An invalid peer has been reported, and has no connection.
        if self.world.connections.find_mut(connection).is_some() {
            self.world.attach_stream(connection, port);
        }
        StreamId(connection)
    }

    fn release_stream(&mut self, stream: StreamId, reason: CloseReason) -> StreamResult<()> {
        let state = self.find_stream_end(stream)?.get_stream_mut();
        state.received = VecDeque::new();
        state.error = None;
        self.close_connection(stream.0, reason);
        Ok(())
    }

    /// Returns the running process's end of `stream`, unless the process has closed it.
    fn find_stream_end(&mut self, stream: StreamId) -> StreamResult<&mut End> {
        let process = self.world.handler.process;
        let connection = self.world.connections.find_mut(stream.0);
        let end = connection.map(|connection| connection.get_ends(process).0);
        end.filter(|end| {
            let has_failed = end
                .stream
                .as_ref()
                .is_some_and(|state| state.error.is_some());
            let is_in_use = matches!(end.state, EndState::Opening | EndState::Open);
            end.process == process && end.stream.is_some() && (is_in_use || has_failed)
        })
        .ok_or(StreamError::BadStream)
    }

    fn find_open_stream_end(&mut self, stream: StreamId) -> StreamResult<&mut End> {
        let end = self.find_stream_end(stream)?;
        match end.state {
            EndState::Open => Ok(end),
            _ => Err(end
                .get_stream_mut()
                .error
                .unwrap_or(StreamError::WouldBlock)),
        }
    }
}

/// Returns a length from 1 to `length`.
fn draw_segment_length(key: RandomKey, length: usize) -> usize {
    let max_length = match key.draw_below(2 * SPLIT_DIVISOR) {
        0 => length.min(HEADER_BYTES),
        1 => length,
        _ => return length,
    };
    1 + key.derive(0).draw_below(max_length as u64) as usize
}
