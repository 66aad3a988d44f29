//! Where two executions of one plan differ.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::id::NodeId;
use crate::time::VirtualTime;
use crate::trace::{Handler, TraceRecord};

/// The low bits of the trace hash at 16 equally spaced virtual times up to the barrier.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Checkpoints(pub [u16; Self::COUNT]);

impl Checkpoints {
    pub const COUNT: usize = 16;

    /// Returns the time of the checkpoint `index`. The last one is at `barrier`.
    pub fn get_time(index: usize, barrier: VirtualTime) -> VirtualTime {
        VirtualTime((u128::from(barrier.0) * (index as u128 + 1) / Self::COUNT as u128) as u64)
    }

    /// Returns the window in which two executions with different results diverged.
    pub fn find_divergence_window(&self, other: &Self, barrier: VirtualTime) -> DivergenceWindow {
        let equal_count = std::iter::zip(self.0, other.0)
            .take_while(|(first, second)| first == second)
            .count();
        DivergenceWindow {
            start: equal_count
                .checked_sub(1)
                .map_or(VirtualTime(0), |index| Self::get_time(index, barrier)),
            end: (equal_count < Self::COUNT).then(|| Self::get_time(equal_count, barrier)),
        }
    }
}

/// The virtual times between which the first differing handler ran.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DivergenceWindow {
    pub start: VirtualTime,
    /// `None` if the executions diverged during settlement.
    pub end: Option<VirtualTime>,
}

impl fmt::Display for DivergenceWindow {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.end {
            Some(end) => write!(formatter, "between virtual times {} and {end}", self.start),
            None => write!(
                formatter,
                "during settlement, after virtual time {}",
                self.start
            ),
        }
    }
}

/// The first difference between the traces of two executions.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Divergence {
    /// The last handler that both executions entered with equal input.
    pub event_index: u64,
    pub time: VirtualTime,
    pub node: NodeId,
    pub handler: Handler,
    /// The two versions of the first differing record. `None` is the end of a trace.
    pub records: [Option<TraceRecord<'static>>; 2],
}

impl fmt::Display for Divergence {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            formatter,
            "the executions diverge in the {} handler of {} (event {}, virtual time {})",
            self.handler, self.node, self.event_index, self.time
        )?;
        for (label, record) in std::iter::zip(["first: ", "second:"], &self.records) {
            match record {
                Some(record) => write!(
                    formatter,
                    "\n  {label} {:.400}",
                    format!("{:?}", record.event)
                )?,
                None => write!(formatter, "\n  {label} end of the trace")?,
            }
        }
        Ok(())
    }
}

/// Whether a failure depends on hash-map order or addresses, both of which a rebuild changes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HashSeedSensitivity {
    /// The number of other hash seeds that were tried.
    pub hash_seed_count: u32,
    /// How many of them failed the same oracle with the same failure kind.
    pub failure_count: u32,
}

impl fmt::Display for HashSeedSensitivity {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let conclusion = if self.failure_count == self.hash_seed_count {
            "should"
        } else {
            "may not"
        };
        write!(
            formatter,
            "fails under {} of {} other hash seeds, so a rebuild {conclusion} reproduce it",
            self.failure_count, self.hash_seed_count
        )
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn window_ends_at_the_first_differing_checkpoint() {
        for (first_index, start, end) in [(0, 0, Some(100)), (5, 500, Some(600)), (16, 1600, None)]
        {
            let mut other = Checkpoints::default();
            other.0[first_index..].fill(1);
            let window = Checkpoints::default().find_divergence_window(&other, VirtualTime(1600));
            assert_eq!(window.start, VirtualTime(start));
            assert_eq!(window.end, end.map(VirtualTime));
        }
    }
}
