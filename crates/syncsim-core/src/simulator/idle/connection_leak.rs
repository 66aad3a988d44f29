//! Finding nodes that keep opening connections without closing the earlier ones.
//!
//! An engine may need any number of connections, so only their growth without an edit or fault counts.

use crate::contract::Check;
use crate::engine::Engine;
use crate::id::NodeId;
use crate::oracle::settlement;
use crate::simulator::simulation::{Abort, Simulation};
use crate::time::VirtualDuration;

/// A node that has opened fewer of its current connections is not examined.
const MIN_SUSPECT_CONNECTION_COUNT: usize = 16;
/// A leak must grow in each of this many windows. A pool or an idle timeout ends the growth earlier.
const WINDOW_COUNT: u32 = 8;
const WINDOW: VirtualDuration = VirtualDuration::from_secs(900);

impl<E: Engine> Simulation<'_, E> {
    /// Returns, for each node, how many of its current connections it has opened itself.
    pub(in crate::simulator) fn count_outgoing_connections(&self) -> Vec<usize> {
        let world = &self.world;
        (0..)
            .zip(&world.nodes)
            .map(|(number, node)| {
                let ends = node
                    .connections
                    .iter()
                    .map(|id| &world.connections[id.0 as usize].ends);
                ends.filter(|[connecting_end, _]| connecting_end.node == number)
                    .count()
            })
            .collect()
    }

    /// Runs while a node has more connections than in `initial_counts` and keeps adding to them.
    pub(in crate::simulator) fn check_connection_growth(
        &mut self,
        initial_counts: &[usize],
    ) -> Result<(), Abort> {
        if !self.contract.is_check_enabled(Check::EndlessActivity) {
            return Ok(());
        }
        let start = self.world.now;
        let start_counts = self.count_outgoing_connections();
        let mut suspects: Vec<usize> = (0..start_counts.len())
            .filter(|&node| {
                start_counts[node] >= MIN_SUSPECT_CONNECTION_COUNT.max(initial_counts[node] + 1)
            })
            .collect();
        let mut counts = start_counts.clone();
        for _ in 0..WINDOW_COUNT {
            if suspects.is_empty() {
                break;
            }
            self.run_until(self.world.now + WINDOW)?;
            let previous_counts = std::mem::replace(&mut counts, self.count_outgoing_connections());
            suspects.retain(|&node| counts[node] > previous_counts[node]);
        }
        // A count that only fluctuates may rise several times, but not by much.
        let is_leaking =
            |&node: &usize| counts[node] >= start_counts[node] + MIN_SUSPECT_CONNECTION_COUNT;
        let Some(node) = suspects.into_iter().find(is_leaking) else {
            return Ok(());
        };
        Err(settlement::report_connection_leak(
            NodeId::from_number(node as u32),
            start..self.world.now,
            start_counts[node]..counts[node],
        )
        .into())
    }
}
