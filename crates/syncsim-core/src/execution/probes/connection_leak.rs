//! Finding processes that keep opening connections without closing the earlier ones.
//!
//! An engine may need any number of connections, so only their growth without an edit or fault counts.

use crate::engine::Engine;
use crate::execution::checkers::oracle::settlement;
use crate::execution::simulation::{Abort, Simulation};
use crate::index::{IndexedVec, ProcessIndex};
use crate::time::VirtualDuration;

/// A process that has opened fewer of its current connections is not examined.
const MIN_SUSPECT_CONNECTION_COUNT: usize = 16;
/// A leak must grow in each of at least this many windows. A pool or an idle timeout ends the growth.
const MIN_WINDOW_COUNT: u32 = 8;
/// The growth may be a pool that fills slowly, so it is followed up to this count or for 30 days.
const MAX_POOL_SIZE: usize = 4_096;
const MAX_WINDOW_COUNT: u32 = 30 * 96;
/// After this many events, a smaller count or a shorter time decides.
const MAX_EVENT_COUNT: u64 = 3_000_000;
const MAX_COSTLY_POOL_SIZE: usize = 256;
const MAX_COSTLY_WINDOW_COUNT: u32 = 96;
const WINDOW: VirtualDuration = VirtualDuration::from_secs(900);

impl<E: Engine> Simulation<'_, E> {
    /// Returns, for each process, how many of its current connections it has opened itself.
    pub(in crate::execution) fn count_outgoing_connections(
        &self,
    ) -> IndexedVec<ProcessIndex, usize> {
        let world = &self.world;
        world
            .processes
            .iter_indexed()
            .map(|(index, process)| {
                let ends = process
                    .connections
                    .iter()
                    .map(|id| &world.connections[*id].ends);
                ends.filter(|[connecting_end, _]| connecting_end.process == index)
                    .count()
            })
            .collect()
    }

    /// Call it after settlement, before the recovery stage restarts any process.
    pub(in crate::execution) fn record_connection_suspect(&mut self) {
        let counts = self.count_outgoing_connections();
        self.connection_suspect = (counts.list_indexes())
            .filter(|&process| counts[process] >= MIN_SUSPECT_CONNECTION_COUNT)
            .max_by_key(|&process| counts[process]);
    }

    /// Runs while a process has more connections than in `initial_counts` and keeps adding to them.
    pub(in crate::execution) fn check_connection_growth(
        &mut self,
        initial_counts: &IndexedVec<ProcessIndex, usize>,
    ) -> Result<(), Abort> {
        if !self.is_any_activity_checked() {
            return Ok(());
        }
        let start = self.world.now;
        let start_counts = self.count_outgoing_connections();
        let mut suspects: Vec<_> = start_counts
            .list_indexes()
            .filter(|&process| {
                start_counts[process]
                    >= MIN_SUSPECT_CONNECTION_COUNT.max(initial_counts[process] + 1)
                    && self.is_activity_checked(process)
            })
            .collect();
        let mut counts = start_counts.clone();
        let max_event_count =
            self.world.event_count + MAX_EVENT_COUNT.min(self.count_spare_events());
        for window_count in 1..=MAX_WINDOW_COUNT {
            if suspects.is_empty() {
                break;
            }
            self.run_until(self.world.now + WINDOW)?;
            let previous_counts = std::mem::replace(&mut counts, self.count_outgoing_connections());
            suspects.retain(|&process| counts[process] > previous_counts[process]);
            if window_count < MIN_WINDOW_COUNT {
                continue;
            }
            // A count that only fluctuates may rise several times, but not by much.
            suspects.retain(|&process| {
                counts[process] >= start_counts[process] + MIN_SUSPECT_CONNECTION_COUNT
            });
            let (max_pool_size, max_window_count) = match self.world.event_count > max_event_count {
                true => (MAX_COSTLY_POOL_SIZE, MAX_COSTLY_WINDOW_COUNT),
                false => (MAX_POOL_SIZE, MAX_WINDOW_COUNT),
            };
            if window_count >= max_window_count
                || (suspects.iter()).any(|&process| counts[process] > max_pool_size)
            {
                break;
            }
        }
        let Some(process) = suspects.into_iter().max_by_key(|&process| counts[process]) else {
            return Ok(());
        };
        Err(settlement::report_connection_leak(
            self.world.get_node_id(process),
            start..self.world.now,
            start_counts[process]..counts[process],
        )
        .into())
    }
}
