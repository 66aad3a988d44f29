//! The connections of an execution.

use std::ops::{Index, IndexMut};

use super::archive::ConnectionArchive;
use super::stream_end::StreamEnd;
use crate::contract::TransportMode;
use crate::engine::ConnectionId;
use crate::id::NodeId;
use crate::index::ProcessIndex;
use crate::process_table::ProcessTable;
use crate::time::VirtualTime;

/// When there are this many recent connections, the older half is archived.
const MAX_RECENT_COUNT: usize = 1 << 20;

/// The state of a connection as one process's engine knows it.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(in crate::simulator) enum EndState {
    /// The accepting process has not heard of the connection.
    Unknown,
    Opening,
    Open,
    Closed,
}

pub(in crate::simulator) struct End {
    pub(in crate::simulator) process: ProcessIndex,
    /// The node of `process`. Every delivery needs that of its sender.
    pub(in crate::simulator) node: NodeId,
    pub(in crate::simulator) state: EndState,
    pub(super) is_ordered: bool,
    /// `None` on a connection of messages.
    pub(in crate::simulator) stream: Option<Box<StreamEnd>>,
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

pub(in crate::simulator) struct Connection {
    /// The connecting end, then the accepting end.
    pub(in crate::simulator) ends: [End; 2],
    /// Messages sent from now on are lost. Those in flight still reach an open end.
    pub(in crate::simulator) is_broken: bool,
}

impl Connection {
    /// Returns the end of `process`, then that of its peer.
    #[inline]
    pub(in crate::simulator) fn get_ends(&mut self, process: ProcessIndex) -> (&mut End, &mut End) {
        let [first, second] = &mut self.ends;
        if first.process == process {
            (first, second)
        } else {
            (second, first)
        }
    }
}

/// Every connection that was ever requested. An ID is never reused.
pub(in crate::simulator) struct Connections {
    archive: ConnectionArchive,
    /// Those after the archived ones.
    recent: Vec<Connection>,
    is_ordered: bool,
}

impl Connections {
    pub(in crate::simulator) fn new(transport_mode: TransportMode) -> Self {
        Self {
            archive: ConnectionArchive::default(),
            recent: Vec::new(),
            is_ordered: transport_mode == TransportMode::Ordered,
        }
    }

    /// Adds a connection that `process` is opening, and that `peer` has not heard of.
    pub(super) fn insert(
        &mut self,
        process: ProcessIndex,
        peer: ProcessIndex,
        table: &ProcessTable,
    ) -> ConnectionId {
        assert!(process != peer, "a connection joins two processes");
        if self.recent.len() == MAX_RECENT_COUNT {
            self.archive
                .extend(self.recent.drain(..MAX_RECENT_COUNT / 2));
        }
        let create_end = |process, state| End {
            process,
            node: table.rows[process].node,
            state,
            is_ordered: self.is_ordered,
            stream: None,
            earliest_arrival: VirtualTime(0),
            last_send_time: VirtualTime(0),
            simultaneous_send_count: 0,
        };
        let connection = ConnectionId((self.archive.get_count() + self.recent.len()) as u32);
        let ends = [
            create_end(process, EndState::Opening),
            create_end(peer, EndState::Unknown),
        ];
        self.recent.push(Connection {
            ends,
            is_broken: false,
        });
        connection
    }

    /// Returns the process of each end of a stream that has failed and that it has not closed.
    pub(in crate::simulator) fn list_failed_stream_owners(
        &self,
    ) -> impl Iterator<Item = ProcessIndex> {
        let connections = self.archive.list_retained().chain(&self.recent);
        (connections.flat_map(|connection| &connection.ends))
            .filter(|end| end.has_stream_error())
            .map(|end| end.process)
    }

    /// For an ID from the engine, which may be invalid.
    #[inline(always)]
    pub(in crate::simulator) fn find_mut(&mut self, id: ConnectionId) -> Option<&mut Connection> {
        match (id.0 as usize).checked_sub(self.archive.get_count()) {
            Some(offset) => self.recent.get_mut(offset),
            None => Some(self.archive.get_connection_mut(id.0 as usize)),
        }
    }
}

impl Index<ConnectionId> for Connections {
    type Output = Connection;

    #[inline(always)]
    fn index(&self, id: ConnectionId) -> &Connection {
        match (id.0 as usize).checked_sub(self.archive.get_count()) {
            Some(offset) => &self.recent[offset],
            None => self.archive.get_connection(id.0 as usize),
        }
    }
}

impl IndexMut<ConnectionId> for Connections {
    #[inline(always)]
    fn index_mut(&mut self, id: ConnectionId) -> &mut Connection {
        self.find_mut(id).expect("the connection exists")
    }
}
