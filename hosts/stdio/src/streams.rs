//! The byte streams of one node. The runner reads and buffers for the child, as an event loop does
//! for its program, so that data costs no call in either direction.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use syncsim_core::engine::stream::{StreamError, StreamEvent, StreamId};
use syncsim_core::engine::{Context, EngineResult};
use syncsim_core::id::NodeId;

use crate::protocol::call::StreamData;
use crate::protocol::{Bytes, NodeName, Request};
use crate::session::create_protocol_error;

const READ_BUFFER_BYTES: usize = 4096;

/// What happens to a stream once its unsent bytes are written.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Ending {
    None,
    ShutDown,
    Close,
}

struct Stream {
    id: StreamId,
    unsent: VecDeque<u8>,
    ending: Ending,
    is_paused: bool,
    is_end_reported: bool,
    is_drain_expected: bool,
}

pub struct StreamTable {
    streams: BTreeMap<u64, Stream>,
    numbers: BTreeMap<StreamId, u64>,
    /// Accepted streams get even numbers, and the child gives its own odd ones.
    last_accepted_number: u64,
    transport_timeout: Duration,
}

impl Stream {
    /// Writes as many unsent bytes as the stream takes, and then applies the ending. Returns true if
    /// that has closed the stream.
    fn flush(&mut self, context: &mut Context<'_>) -> bool {
        if !self.unsent.is_empty() {
            // After an error, a later event continues this or reports the failure.
            let result = context.write_stream(self.id, self.unsent.make_contiguous());
            self.unsent.drain(..result.unwrap_or(0));
        }
        if !self.unsent.is_empty() {
            return false;
        }
        match self.ending {
            Ending::None => {}
            Ending::ShutDown => drop(context.shut_down_stream(self.id)),
            Ending::Close => drop(context.close_stream(self.id)),
        }
        self.ending == Ending::Close
    }

    fn read_available(&mut self, context: &mut Context<'_>) -> StreamData {
        let mut data = Vec::new();
        let mut buffer = [0; READ_BUFFER_BYTES];
        let is_at_end = loop {
            match context.read_stream(self.id, &mut buffer) {
                Ok(0) => break true,
                Ok(length) => data.extend(&buffer[..length]),
                Err(_) => break false,
            }
        };
        StreamData {
            data: Bytes(data.into()),
            is_ended: is_at_end && !std::mem::replace(&mut self.is_end_reported, true),
        }
    }
}

impl StreamTable {
    /// Each stream gets a keepalive of `transport_timeout`, as a message connection has.
    pub fn new(transport_timeout: Duration) -> Self {
        Self {
            streams: BTreeMap::new(),
            numbers: BTreeMap::new(),
            last_accepted_number: 0,
            transport_timeout,
        }
    }

    /// Connects to the service `service` if there is one, and otherwise to the main process of `peer`.
    pub fn connect(
        &mut self,
        context: &mut Context<'_>,
        number: u64,
        peer: NodeId,
        service: Option<&str>,
        port: u16,
    ) -> EngineResult<()> {
        if number.is_multiple_of(2) || self.streams.contains_key(&number) {
            return Err(create_protocol_error(format!(
                "`connect_stream` needs an odd stream number that is not in use, but got {number}"
            )));
        }
        let id = match service {
            Some(name) => context.connect_stream_to_service(name, port),
            None => context.connect_stream(peer, port),
        };
        self.insert_stream(context, number, id);
        Ok(())
    }

    pub fn write(&mut self, context: &mut Context<'_>, number: u64, data: &[u8]) {
        let stream = self.streams.get_mut(&number);
        if let Some(stream) = stream.filter(|stream| stream.ending == Ending::None) {
            let is_blocked = !stream.unsent.is_empty();
            stream.unsent.extend(data);
            if !is_blocked {
                stream.flush(context);
            }
        }
    }

    pub fn end(&mut self, context: &mut Context<'_>, number: u64, ending: Ending) {
        if let Some(stream) = self.streams.get_mut(&number) {
            stream.ending = stream.ending.max(ending);
            if stream.flush(context) {
                self.remove_stream(number);
            }
        }
    }

    pub fn reset(&mut self, context: &mut Context<'_>, number: u64) {
        if let Some(stream) = self.remove_stream(number) {
            // It fails only for an invalid peer, which the simulator has reported.
            let _ = context.reset_stream(stream.id);
        }
    }

    /// A `timeout` above the contract's has no effect.
    pub fn set_keepalive(&self, context: &mut Context<'_>, number: u64, timeout: Duration) {
        if let Some(stream) = self.streams.get(&number) {
            let _ = context.set_stream_keepalive(stream.id, timeout.min(self.transport_timeout));
        }
    }

    pub fn pause(&mut self, number: u64) {
        if let Some(stream) = self.streams.get_mut(&number) {
            stream.is_paused = true;
        }
    }

    /// Returns what has arrived since the stream was paused.
    pub fn resume(&mut self, context: &mut Context<'_>, number: u64) -> StreamData {
        let Some(stream) = self.streams.get_mut(&number) else {
            return StreamData::default();
        };
        stream.is_paused = false;
        stream.read_available(context)
    }

    /// Unless the result is 0, the child gets `stream_drained` when those bytes are written.
    pub fn count_unsent_bytes(&mut self, number: u64) -> usize {
        self.streams.get_mut(&number).map_or(0, |stream| {
            stream.is_drain_expected = !stream.unsent.is_empty();
            stream.unsent.len()
        })
    }

    /// Handles `event`, and returns the request that tells the child, if it must know.
    pub fn convert_event(
        &mut self,
        context: &mut Context<'_>,
        event: StreamEvent,
    ) -> Option<Request<'static>> {
        match event {
            StreamEvent::Accepted { stream, peer, port } => {
                self.last_accepted_number += 2;
                self.insert_stream(context, self.last_accepted_number, stream);
                Some(Request::StreamAccepted {
                    stream: self.last_accepted_number,
                    peer: NodeName(peer),
                    port,
                })
            }
            StreamEvent::Connected { stream } => {
                let (stream, _) = self.flush_stream(context, stream)?;
                Some(Request::StreamConnected { stream })
            }
            StreamEvent::Writable { stream } => {
                let (stream, state) = self.flush_stream(context, stream)?;
                let is_drained =
                    state.unsent.is_empty() && std::mem::take(&mut state.is_drain_expected);
                is_drained.then_some(Request::StreamDrained { stream })
            }
            StreamEvent::Readable { stream } => self.read_stream(context, stream),
            StreamEvent::Failed { stream, error } => self.fail_stream(context, stream, error),
            _ => None,
        }
    }

    /// Returns the stream and its number, unless the child has closed it.
    fn flush_stream(
        &mut self,
        context: &mut Context<'_>,
        id: StreamId,
    ) -> Option<(u64, &mut Stream)> {
        let number = *self.numbers.get(&id)?;
        if self.streams.get_mut(&number)?.flush(context) {
            self.remove_stream(number);
        }
        let stream = self.streams.get_mut(&number)?;
        (stream.ending != Ending::Close).then_some((number, stream))
    }

    fn read_stream(&mut self, context: &mut Context<'_>, id: StreamId) -> Option<Request<'static>> {
        let number = *self.numbers.get(&id)?;
        let stream = self.streams.get_mut(&number)?;
        if stream.is_paused || stream.ending == Ending::Close {
            return None;
        }
        let received = stream.read_available(context);
        (received.is_ended || !received.data.0.is_empty()).then_some(Request::StreamData {
            stream: number,
            received,
        })
    }

    fn fail_stream(
        &mut self,
        context: &mut Context<'_>,
        id: StreamId,
        error: StreamError,
    ) -> Option<Request<'static>> {
        let number = *self.numbers.get(&id)?;
        let mut stream = self.remove_stream(number)?;
        let received = stream.read_available(context);
        let _ = context.close_stream(id);
        (stream.ending != Ending::Close).then_some(Request::StreamFailed {
            stream: number,
            received,
            errno: error.get_linux_errno(),
        })
    }

    fn insert_stream(&mut self, context: &mut Context<'_>, number: u64, id: StreamId) {
        let stream = Stream {
            id,
            unsent: VecDeque::new(),
            ending: Ending::None,
            is_paused: false,
            is_end_reported: false,
            is_drain_expected: false,
        };
        self.streams.insert(number, stream);
        self.numbers.insert(id, number);
        self.set_keepalive(context, number, self.transport_timeout);
        let _ = context.set_stream_reset_on_exit(id, false);
    }

    fn remove_stream(&mut self, number: u64) -> Option<Stream> {
        let stream = self.streams.remove(&number)?;
        self.numbers.remove(&stream.id);
        Some(stream)
    }
}
