//! The oldest connections of an execution that has opened very many.
//!
//! An engine or a pending event may use an ID at any later time, so each stays valid. But a closed
//! connection keeps only its two processes.

use std::collections::BTreeMap;

use super::table::{Connection, End, EndState};
use crate::index::ProcessIndex;

#[derive(Default)]
pub(super) struct ConnectionArchive {
    /// By the ID of the connection.
    processes: Vec<[ProcessIndex; 2]>,
    /// One closed connection for each pair of processes, which stands for all of them.
    closed: BTreeMap<[ProcessIndex; 2], Connection>,
    /// Those that are still in use, or that were changed since the last call of `extend`.
    retained: BTreeMap<usize, Connection>,
}

/// A closed stream still has its error and its unread bytes.
fn is_in_use(connection: &Connection) -> bool {
    (connection.ends.iter())
        .any(|end| matches!(end.state, EndState::Opening | EndState::Open) || end.stream.is_some())
}

fn create_closed_copy(connection: &Connection) -> Connection {
    Connection {
        ends: connection.ends.each_ref().map(|end| End {
            state: EndState::Closed,
            stream: None,
            ..*end
        }),
        is_broken: true,
    }
}

impl ConnectionArchive {
    #[inline(always)]
    pub(super) fn get_count(&self) -> usize {
        self.processes.len()
    }

    /// Adds the connections with the next IDs.
    #[cold]
    pub(super) fn extend(&mut self, connections: impl Iterator<Item = Connection>) {
        self.retained.retain(|_, connection| is_in_use(connection));
        for connection in connections {
            let processes = connection.ends.each_ref().map(|end| end.process);
            (self.closed.entry(processes)).or_insert_with(|| create_closed_copy(&connection));
            if is_in_use(&connection) {
                self.retained.insert(self.processes.len(), connection);
            }
            self.processes.push(processes);
        }
    }

    #[cold]
    pub(super) fn get_connection(&self, index: usize) -> &Connection {
        (self.retained.get(&index)).unwrap_or_else(|| &self.closed[&self.processes[index]])
    }

    #[cold]
    pub(super) fn get_connection_mut(&mut self, index: usize) -> &mut Connection {
        (self.retained.entry(index))
            .or_insert_with(|| create_closed_copy(&self.closed[&self.processes[index]]))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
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
