//! Finding processes that never forget a closed connection, such as a subscriber of a broadcast.
//!
//! One such connection for each peer is bounded, and a session may expire lazily. So only several for
//! one peer count, once each is still in use after a day.

use std::collections::BTreeMap;

use crate::engine::ConnectionId;
use crate::index::ProcessIndex;
use crate::time::{VirtualDuration, VirtualTime};

const MAX_RETENTION_TIME: VirtualDuration = VirtualDuration::from_secs(25 * 3600);
/// A process may drop an expired connection this long after its first use beyond the retention time.
const CLEANUP_TIME: VirtualDuration = VirtualDuration::from_secs(60);
const MIN_LEAKED_CONNECTION_COUNT: usize = 8;
/// It bounds the memory for an engine that sends on millions of closed connections.
const MAX_FOLLOWED_CONNECTION_COUNT: usize = 100_000;

/// How far a closed connection has come towards being a leak. Each time is that of its next stage.
#[derive(Clone, Copy)]
enum Stage {
    Retained(VirtualTime),
    Expired(VirtualTime),
    Leaked,
}

#[derive(Default)]
pub(crate) struct StaleSends {
    stages: BTreeMap<(ProcessIndex, ConnectionId), Stage>,
    /// By the sender, its start and the peer.
    leak_counts: BTreeMap<(ProcessIndex, u32, ProcessIndex), usize>,
}

impl StaleSends {
    /// Records that `process`, in its start `start_count`, sends on the closed `connection` to `peer`.
    pub(in crate::execution::checkers) fn record_send(
        &mut self,
        process: ProcessIndex,
        start_count: u32,
        connection: ConnectionId,
        peer: ProcessIndex,
        now: VirtualTime,
    ) {
        let stage = match self.stages.get(&(process, connection)) {
            None if self.stages.len() < MAX_FOLLOWED_CONNECTION_COUNT => {
                Stage::Retained(now + MAX_RETENTION_TIME)
            }
            Some(&Stage::Retained(end)) if now >= end => Stage::Expired(now + CLEANUP_TIME),
            Some(&Stage::Expired(end)) if now >= end => {
                *(self.leak_counts.entry((process, start_count, peer))).or_default() += 1;
                Stage::Leaked
            }
            _ => return,
        };
        self.stages.insert((process, connection), stage);
    }

    /// Returns a sender that `is_checked` accepts, its peer and the number of leaked connections between them.
    pub(super) fn find_leak(
        &self,
        is_checked: impl Fn(ProcessIndex) -> bool,
    ) -> Option<(ProcessIndex, ProcessIndex, usize)> {
        (self.leak_counts.iter())
            .find(|(key, count)| **count >= MIN_LEAKED_CONNECTION_COUNT && is_checked(key.0))
            .map(|(&(process, _, peer), &count)| (process, peer, count))
    }
}
