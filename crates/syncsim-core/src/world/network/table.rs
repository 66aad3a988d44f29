//! The connections of an execution.

use std::ops::{Index, IndexMut};

use super::archive::ConnectionArchive;
use super::ends::{Connection, End, EndState};

use crate::engine::ConnectionId;
use crate::index::ProcessIndex;
use crate::process_table::ProcessTable;
use crate::time::VirtualTime;

/// When there are this many recent connections, the older half is archived.
const MAX_RECENT_COUNT: usize = 1 << 20;

/// Every connection that was ever requested. An ID is never reused.
#[derive(Default)]
pub(crate) struct Connections {
    archive: ConnectionArchive,
    /// Those after the archived ones.
    recent: Vec<Connection>,
}

impl Connections {
    /// Adds a connection that `process` is opening, and that `peer` has not heard of.
    pub(super) fn insert(
        &mut self,
        process: ProcessIndex,
        peer: ProcessIndex,
        is_ordered: bool,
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
            is_ordered,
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
    pub(crate) fn list_failed_stream_owners(&self) -> impl Iterator<Item = ProcessIndex> {
        let connections = self.archive.list_retained().chain(&self.recent);
        (connections.flat_map(|connection| &connection.ends))
            .filter(|end| end.has_stream_error())
            .map(|end| end.process)
    }

    /// For an ID from the engine, which may be invalid.
    #[inline(always)]
    pub(in crate::world) fn find_mut(&mut self, id: ConnectionId) -> Option<&mut Connection> {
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
