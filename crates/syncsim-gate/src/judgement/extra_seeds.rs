//! Chooses the seeds of extra plans by their size.
//!
//! On a real stack the costliest plan takes a hundred times the median. The farm starts a judgement by the cost of its own
//! seed, so a small seed that drew such a plan at the end of a night would delay it by that whole time. Therefore only large
//! seeds get large extra plans, and none that is larger than their own (journal/night-yjs.md).

use std::ops::RangeInclusive;

use syncsim_core::id::Seed;
use syncsim_core::random::RandomKey;

/// The seeds from 0 whose sizes stand for those of the scenario.
const REFERENCE_SEED_COUNT: usize = 256;
/// One in this many plans is large.
const LARGE_PLAN_DIVISOR: usize = 8;
/// Enough for a range that has 1% of the plans, in 99 of 100 cases.
const MAX_CANDIDATE_COUNT: u64 = 512;

/// Returns the expected number of deliveries in the plan of a seed, without generating it.
pub type SizeEstimator<'a> = &'a dyn Fn(Seed) -> u64;

pub(super) struct SeedSelector<'a> {
    estimate_size: SizeEstimator<'a>,
    max_small_size: u64,
    own_size: u64,
}

impl<'a> SeedSelector<'a> {
    pub(super) fn new(estimate_size: SizeEstimator<'a>, own_seed: Seed) -> Self {
        let seeds = (0..REFERENCE_SEED_COUNT as u64).map(Seed);
        let mut sizes = Vec::from_iter(seeds.map(estimate_size));
        sizes.sort_unstable();
        let small_count = REFERENCE_SEED_COUNT - REFERENCE_SEED_COUNT / LARGE_PLAN_DIVISOR;
        Self {
            estimate_size,
            max_small_size: sizes[small_count - 1],
            own_size: estimate_size(own_seed),
        }
    }

    /// The result is large only if `may_be_large` is set and the own seed is large.
    pub(super) fn select_seed(&self, key: RandomKey, may_be_large: bool) -> Seed {
        let first_seed = Seed(key.draw_below(u64::MAX));
        let find_seed = |sizes: RangeInclusive<u64>| {
            let key = key.derive_named("candidates");
            let seeds =
                (1..MAX_CANDIDATE_COUNT).map(|index| key.derive(index).draw_below(u64::MAX));
            std::iter::once(first_seed)
                .chain(seeds.map(Seed))
                .find(|&seed| sizes.contains(&(self.estimate_size)(seed)))
        };
        let is_large = may_be_large && self.own_size > self.max_small_size;
        let large_seed = is_large.then(|| find_seed(self.max_small_size + 1..=self.own_size));
        large_seed
            .flatten()
            .or_else(|| find_seed(0..=self.max_small_size))
            .unwrap_or(first_seed)
    }
}
