//! Finding processes that never forget a closed connection, such as a subscriber of a broadcast.
//!
//! One such connection for each peer is bounded, and a session may expire lazily. So only several for
//! one peer count, once each is still in use after a day.

use std::collections::BTreeMap;

use crate::contract::Check;
use crate::engine::{ConnectionId, Engine};
use crate::index::ProcessIndex;
use crate::oracle::settlement;
use crate::simulator::simulation::{Abort, Simulation};
use crate::simulator::world::World;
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
pub(in crate::simulator) struct StaleSends {
    stages: BTreeMap<(ProcessIndex, ConnectionId), Stage>,
    /// By the sender, its start and the peer.
    leak_counts: BTreeMap<(ProcessIndex, u32, ProcessIndex), usize>,
}

impl World {
    /// Call it when the running process sends on `connection`, whose end it knows to be closed.
    #[cold]
    #[inline(never)]
    pub(in crate::simulator) fn record_stale_send(
        &mut self,
        connection: ConnectionId,
        peer: ProcessIndex,
    ) {
        let process = self.handler.process;
        let now = self.now;
        let sends = &mut self.stale_sends;
        let stage = match sends.stages.get(&(process, connection)) {
            None if sends.stages.len() < MAX_FOLLOWED_CONNECTION_COUNT => {
                Stage::Retained(now + MAX_RETENTION_TIME)
            }
            Some(&Stage::Retained(end)) if now >= end => Stage::Expired(now + CLEANUP_TIME),
            Some(&Stage::Expired(end)) if now >= end => {
                let start_count = self.processes[process].get_start_count();
                *(sends.leak_counts.entry((process, start_count, peer))).or_default() += 1;
                Stage::Leaked
            }
            _ => return,
        };
        sends.stages.insert((process, connection), stage);
    }
}

impl<E: Engine> Simulation<'_, E> {
    pub(in crate::simulator) fn check_stale_sends(&self) -> Result<(), Abort> {
        let world = &self.world;
        let mut counts = world.stale_sends.leak_counts.iter();
        match counts.find(|(_, count)| **count >= MIN_LEAKED_CONNECTION_COUNT) {
            Some((&(process, _, peer), &count))
                if self.contract.is_check_enabled(Check::EndlessActivity) =>
            {
                let [node, peer] = [process, peer].map(|process| world.get_node_id(process));
                Err(settlement::report_stale_sends(node, peer, count).into())
            }
            _ => Ok(()),
        }
    }
}
