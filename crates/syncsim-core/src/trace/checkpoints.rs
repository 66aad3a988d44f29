//! Samples of the trace hash, which locate a divergence without a stored trace.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::time::VirtualTime;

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
