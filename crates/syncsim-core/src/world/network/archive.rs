//! The oldest connections of an execution that has opened very many.
//!
//! An engine or a pending event may use an ID at any later time, so each stays valid. But a closed
//! connection keeps only its two processes, and whether it is a stream.

use std::collections::BTreeMap;

use super::ends::{Connection, End, EndState};
use super::stream_end::StreamEnd;
use crate::index::ProcessIndex;

/// The two processes of a connection, and whether it is a stream.
type ConnectionKind = ([ProcessIndex; 2], bool);

#[derive(Default)]
pub(super) struct ConnectionArchive {
    /// By the ID of the connection.
    kinds: Vec<ConnectionKind>,
    /// One closed connection of each kind, which stands for all of them.
    closed: BTreeMap<ConnectionKind, Connection>,
    /// Those that are still in use, or that were changed since the last call of `extend`.
    retained: BTreeMap<usize, Connection>,
}

/// A failed stream still has its error and its unread bytes.
fn is_in_use(connection: &Connection) -> bool {
    (connection.ends.iter()).any(|end| {
        matches!(end.state, EndState::Opening | EndState::Open) || end.has_stream_error()
    })
}

fn create_closed_copy(connection: &Connection) -> Connection {
    Connection {
        ends: connection.ends.each_ref().map(|end| End {
            state: EndState::Closed,
            stream: (end.stream.as_ref()).map(|stream| Box::new(StreamEnd::new(stream.port))),
            ..*end
        }),
        is_broken: true,
    }
}

impl ConnectionArchive {
    #[inline(always)]
    pub(super) fn get_count(&self) -> usize {
        self.kinds.len()
    }

    pub(super) fn list_retained(&self) -> impl Iterator<Item = &Connection> {
        self.retained.values()
    }

    /// Adds the connections with the next IDs.
    #[cold]
    pub(super) fn extend(&mut self, connections: impl Iterator<Item = Connection>) {
        self.retained.retain(|_, connection| is_in_use(connection));
        for connection in connections {
            let processes = connection.ends.each_ref().map(|end| end.process);
            let kind = (processes, connection.ends[0].stream.is_some());
            (self.closed.entry(kind)).or_insert_with(|| create_closed_copy(&connection));
            if is_in_use(&connection) {
                self.retained.insert(self.kinds.len(), connection);
            }
            self.kinds.push(kind);
        }
    }

    #[cold]
    pub(super) fn get_connection(&self, index: usize) -> &Connection {
        (self.retained.get(&index)).unwrap_or_else(|| &self.closed[&self.kinds[index]])
    }

    #[cold]
    pub(super) fn get_connection_mut(&mut self, index: usize) -> &mut Connection {
        (self.retained.entry(index))
            .or_insert_with(|| create_closed_copy(&self.closed[&self.kinds[index]]))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::engine::stream::StreamError;
    use crate::id::NodeId;
    use crate::time::VirtualTime;

    fn create_connection(state: EndState) -> Connection {
        let create_end = || End {
            process: ProcessIndex::default(),
            node: NodeId::Backend,
            state,
            is_ordered: true,
            stream: None,
            earliest_arrival: VirtualTime(0),
            last_send_time: VirtualTime(0),
            simultaneous_send_count: 0,
        };
        Connection {
            ends: [create_end(), create_end()],
            is_broken: false,
        }
    }

    #[test]
    fn closed_stream_is_archived_as_a_stream_unless_its_error_is_unread() {
        let create_stream = |error| {
            let mut connection = create_connection(EndState::Closed);
            for end in &mut connection.ends {
                let mut stream = StreamEnd::new(80);
                stream.error = error;
                end.stream = Some(Box::new(stream));
            }
            connection
        };
        let mut archive = ConnectionArchive::default();
        let message_connection = create_connection(EndState::Closed);
        let streams = [None, Some(StreamError::Reset), None].map(create_stream);
        archive.extend(std::iter::once(message_connection).chain(streams));
        assert_eq!(Vec::from_iter(archive.retained.keys().copied()), [2]);
        let are_streams =
            [0, 1, 2, 3].map(|index| archive.get_connection(index).ends[0].stream.is_some());
        assert_eq!(are_streams, [false, true, true, true]);
        assert!(!archive.get_connection_mut(3).ends[1].has_stream_error());
    }

    #[test]
    fn only_connections_in_use_keep_their_state() {
        let mut archive = ConnectionArchive::default();
        let states = [EndState::Closed, EndState::Open, EndState::Closed];
        archive.extend(states.into_iter().map(create_connection));
        assert_eq!((archive.get_count(), archive.retained.len()), (3, 1));
        assert!(is_in_use(archive.get_connection(1)) && !archive.get_connection(1).is_broken);
        assert!(archive.get_connection(2).is_broken);
        assert!(!is_in_use(archive.get_connection_mut(0)));

        *archive.get_connection_mut(1) = create_connection(EndState::Closed);
        archive.extend(std::iter::empty());
        assert!(archive.retained.is_empty());
    }
}
