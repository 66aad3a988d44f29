//! One connection and its two ends.

use super::stream_end::StreamEnd;
use crate::id::NodeId;
use crate::index::ProcessIndex;
use crate::time::VirtualTime;

/// The state of a connection as one process's engine knows it.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum EndState {
    /// The accepting process has not heard of the connection.
    Unknown,
    Opening,
    Open,
    Closed,
}

pub(crate) struct End {
    pub(crate) process: ProcessIndex,
    /// The node of `process`. Every delivery needs that of its sender.
    pub(crate) node: NodeId,
    pub(crate) state: EndState,
    pub(super) is_ordered: bool,
    /// `None` on a connection of messages.
    pub(crate) stream: Option<Box<StreamEnd>>,
    /// Nothing arrives at this end earlier. In ordered mode each message advances it.
    pub(super) earliest_arrival: VirtualTime,
    pub(super) last_send_time: VirtualTime,
    /// The number of messages sent to this end at `last_send_time`.
    pub(super) simultaneous_send_count: u32,
}

impl End {
    /// Whether this is a stream that has failed, and that its process has not closed.
    pub(super) fn has_stream_error(&self) -> bool {
        (self.stream.as_ref()).is_some_and(|stream| stream.error.is_some())
    }

    /// Returns the time at which a message arrives that is due at `time`.
    #[inline(always)]
    pub(super) fn reserve_arrival(&mut self, time: VirtualTime) -> VirtualTime {
        let arrival = self.earliest_arrival.max(time);
        if self.is_ordered {
            self.earliest_arrival = arrival;
        }
        arrival
    }
}

pub(crate) struct Connection {
    /// The connecting end, then the accepting end.
    pub(crate) ends: [End; 2],
    /// Messages sent from now on are lost. Those in flight still reach an open end.
    pub(in crate::world) is_broken: bool,
}

impl Connection {
    /// Returns the end of `process`, then that of its peer.
    #[inline]
    pub(crate) fn get_ends(&mut self, process: ProcessIndex) -> (&mut End, &mut End) {
        let [first, second] = &mut self.ends;
        if first.process == process {
            (first, second)
        } else {
            (second, first)
        }
    }
}
