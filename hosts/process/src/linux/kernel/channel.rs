//! Moving bytes through pipes and connections, within a node and over the simulated network.

use libc::{EAGAIN, ECONNRESET, EPIPE, SOL_SOCKET};
use syncsim_core::engine::Context;
use syncsim_core::engine::stream::StreamError;

use super::description::{Channel, DescriptionId, Object, Peer};
use super::error::{CallError, CallResult, fail_with};
use super::readiness::{ALL_EVENTS, READABLE, WRITABLE};
use super::state::Kernel;

/// The most bytes that a channel holds for its reader.
pub const CHANNEL_CAPACITY_BYTES: usize = 64 << 10;
/// A write of up to this size to a pipe is not split.
const ATOMIC_WRITE_BYTES: usize = 4096;

impl Kernel {
    /// Returns the size that `SO_SNDBUF` or `SO_RCVBUF` has set, if the description is a socket with it.
    pub fn find_buffer_size(&mut self, id: DescriptionId, name: i32) -> Option<usize> {
        match &self.get_description(id).object {
            Object::Socket(socket) => Some(socket.find_option(SOL_SOCKET, name)?[0] as usize),
            _ => None,
        }
    }

    /// Returns how many more bytes `writer` can pass to `reader`, its peer on this node.
    fn count_free_bytes(&mut self, writer: DescriptionId, reader: DescriptionId) -> usize {
        // A Unix socket has no receive buffer.
        let receive_bytes = match self.get_description(reader).object.is_tcp_socket() {
            true => self.find_buffer_size(reader, libc::SO_RCVBUF),
            false => Some(0),
        };
        let sizes = self
            .find_buffer_size(writer, libc::SO_SNDBUF)
            .zip(receive_bytes);
        let capacity = sizes.map_or(usize::MAX, |(first, second)| first + second);
        (capacity.min(CHANNEL_CAPACITY_BYTES))
            .saturating_sub(self.get_channel(reader).received.len())
    }

    /// Returns true if a write of `writer` that is not split would not wait.
    fn has_room(&mut self, writer: DescriptionId, reader: DescriptionId) -> bool {
        self.count_free_bytes(writer, reader) >= ATOMIC_WRITE_BYTES
    }

    pub fn get_channel(&mut self, id: DescriptionId) -> &mut Channel {
        let channel = self.get_description(id).object.get_channel_mut();
        channel.expect("the description is a pipe or a socket")
    }

    /// Returns up to `max_length` received bytes without removing them, or none at the end of the
    /// input. It fails with `EAGAIN` if the reader must wait.
    pub fn peek_channel(&mut self, id: DescriptionId, max_length: usize) -> CallResult<&[u8]> {
        let channel = self.get_channel(id);
        if channel.received.is_empty() {
            // `EPIPE` stands for a reset after the end of the input, which only a writer notices.
            if !matches!(channel.errno, 0 | EPIPE) {
                return fail_with(std::mem::take(&mut channel.errno));
            } else if !channel.has_input_ended {
                return fail_with(EAGAIN);
            }
        }
        // A read ends with the first message that has descriptors.
        let max_length = (channel.passed_rights.front()).map_or(max_length, |rights| {
            max_length.min(rights.positions.end - channel.consumed_bytes)
        });
        let bytes = channel.received.make_contiguous();
        Ok(&bytes[..max_length.min(bytes.len())])
    }

    /// Removes `length` received bytes, which makes room for the writer.
    pub fn consume_channel(&mut self, context: &mut Context<'_>, id: DescriptionId, length: usize) {
        let channel = self.get_channel(id);
        channel.consumed_bytes += length;
        let position = channel.consumed_bytes;
        if (channel.passed_rights.front()).is_some_and(|rights| rights.positions.start < position)
            && let Some(rights) = channel.passed_rights.pop_front()
        {
            self.release_references(context, &rights.descriptions);
        }
        let channel = self.get_channel(id);
        let was_full = channel.received.len() >= CHANNEL_CAPACITY_BYTES;
        channel.received.drain(..length);
        if channel.received.is_empty() {
            // This also moves the start of the ring to that of its buffer.
            channel.received.clear();
        }
        let peer = channel.peer;
        match peer {
            Peer::Remote(_) if was_full => self.fill_channel(context, id),
            Peer::Local(peer)
                if self.has_room(peer, id)
                    && std::mem::take(&mut self.get_channel(peer).is_full) =>
            {
                self.notify_watchers(peer, WRITABLE);
            }
            _ => {}
        }
        self.update_reset_on_exit(context, id);
    }

    /// Takes what has arrived on the channel's stream, as far as there is room.
    pub fn fill_channel(&mut self, context: &mut Context<'_>, id: DescriptionId) {
        let channel = self.get_channel(id);
        let Peer::Remote(stream) = channel.peer else {
            return;
        };
        let mut buffer = [0; 2048];
        let mut events = 0;
        while channel.received.len() < CHANNEL_CAPACITY_BYTES && !channel.has_input_ended {
            match context.read_stream(stream, &mut buffer) {
                Err(StreamError::WouldBlock) => break,
                Ok(length @ 1..) => {
                    channel.received.extend(&buffer[..length]);
                    events |= READABLE;
                }
                Ok(0) | Err(_) => {
                    channel.has_input_ended = true;
                    events = ALL_EVENTS;
                }
            }
        }
        if events != 0 {
            self.update_reset_on_exit(context, id);
            self.notify_watchers(id, events);
        }
    }

    /// Returns how many of `bytes` were taken. It fails with `EAGAIN` if the writer must wait.
    pub fn write_channel(
        &mut self,
        context: &mut Context<'_>,
        id: DescriptionId,
        bytes: &[u8],
    ) -> CallResult<usize> {
        let is_tcp = self.get_description(id).object.is_tcp_socket();
        let channel = self.get_channel(id);
        if is_tcp && channel.errno != 0 {
            return fail_with(std::mem::take(&mut channel.errno));
        } else if channel.has_output_ended {
            return fail_with(EPIPE);
        } else if bytes.is_empty() {
            return Ok(0);
        }
        let peer = channel.peer;
        self.end_busy_poll(id);
        let length = match peer {
            Peer::Local(peer) => self.write_local_channel(id, peer, bytes)?,
            Peer::Remote(stream) => {
                self.flush_mapped_files(context);
                match context.write_stream(stream, bytes) {
                    Err(StreamError::WouldBlock) => 0,
                    result => result?,
                }
            }
            Peer::Output => {
                self.output.append_bytes(context, bytes);
                bytes.len()
            }
            Peer::Driver => {
                self.flush_mapped_files(context);
                self.driver_output.append_bytes(context, bytes);
                bytes.len()
            }
            // A TCP peer that has closed answers these bytes with a reset.
            Peer::None => {
                self.get_channel(id).end_connection(EPIPE);
                self.detach_time_wait(id, true);
                self.notify_watchers(id, ALL_EVENTS);
                bytes.len()
            }
        };
        let has_room = match self.get_channel(id).peer {
            Peer::Local(peer) => self.has_room(id, peer),
            _ => length == bytes.len(),
        };
        self.get_channel(id).is_full = !has_room;
        if length == 0 {
            fail_with(EAGAIN)
        } else {
            Ok(length)
        }
    }

    /// Ends the channel's output, like `SHUT_WR`.
    pub fn shut_down_channel(&mut self, context: &mut Context<'_>, id: DescriptionId) {
        let channel = self.get_channel(id);
        if std::mem::replace(&mut channel.has_output_ended, true) {
            return;
        }
        match channel.peer {
            Peer::Local(peer) => {
                self.get_channel(peer).has_input_ended = true;
                self.notify_watchers(peer, ALL_EVENTS);
            }
            Peer::Remote(stream) => {
                self.flush_mapped_files(context);
                // A stream that has failed has an event for that.
                let _ = context.shut_down_stream(stream);
            }
            Peer::None | Peer::Output | Peer::Driver => {}
        }
    }

    /// Tells the peer that `object`, a pipe or a socket, has been closed.
    pub fn close_channel(&mut self, context: &mut Context<'_>, mut object: Object) {
        let is_tcp = object.is_tcp_socket();
        let is_reset = matches!(&object, Object::Socket(socket) if socket.is_reset_by_close());
        match object.get_channel_mut().map(|channel| channel.peer) {
            Some(Peer::Remote(stream)) => {
                self.streams.remove(&stream);
                self.flush_mapped_files(context);
                // The only error is that the stream has ended already.
                let _ = match is_reset {
                    true => context.reset_stream(stream),
                    false => context.close_stream(stream),
                };
            }
            Some(Peer::Local(peer)) => {
                let channel = self.get_channel(peer);
                channel.peer = Peer::None;
                channel.is_full = false;
                match (is_reset, is_tcp) {
                    // Once both ends have shut down, there is no connection to reset.
                    (true, true) if channel.has_input_ended && channel.has_output_ended => {}
                    (true, true) if channel.has_input_ended => channel.end_connection(EPIPE),
                    (true, _) => channel.end_connection(ECONNRESET),
                    (false, true) => channel.has_input_ended = true,
                    (false, false) => channel.end_connection(0),
                }
                self.notify_watchers(peer, ALL_EVENTS);
            }
            _ => {}
        }
    }

    fn write_local_channel(
        &mut self,
        id: DescriptionId,
        peer: DescriptionId,
        bytes: &[u8],
    ) -> CallResult<usize> {
        let object = &self.get_description(peer).object;
        let is_atomic = matches!(object, Object::Pipe(_)) && bytes.len() <= ATOMIC_WRITE_BYTES;
        let has_boundaries = matches!(object, Object::Socket(it) if it.kind != libc::SOCK_STREAM);
        let length = bytes.len().min(self.count_free_bytes(id, peer));
        let received = &mut self.get_channel(peer).received;
        if has_boundaries && (!received.is_empty() || length < bytes.len()) {
            let text = "for a second unread message on a `SOCK_SEQPACKET` socket";
            return Err(CallError::Unsupported(text.into()));
        } else if length == 0 || is_atomic && length < bytes.len() {
            return Ok(0);
        }
        received.extend(&bytes[..length]);
        self.notify_watchers(peer, READABLE);
        Ok(length)
    }
}
