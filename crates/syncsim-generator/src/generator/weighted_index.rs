//! The choice of an index by weight.

use syncsim_core::distribution::{Exponent, compute_log2, multiply_by_exp2};
use syncsim_core::random::RandomKey;

/// Cumulative weights, from which an index is drawn by binary search.
#[derive(Clone, Debug, Default)]
pub struct WeightedIndex(Vec<u64>);

impl WeightedIndex {
    pub fn new(weights: impl IntoIterator<Item = u64>) -> Self {
        let add_weight = |total: &mut u64, weight| {
            *total = total.saturating_add(weight);
            Some(*total)
        };
        Self(weights.into_iter().scan(0, add_weight).collect())
    }

    /// Gives index `i` the weight `(i + 1)^-exponent`.
    pub fn from_zipf(exponent: Exponent, length: usize) -> Self {
        Self::new((1..=length as u64).map(|rank| {
            let logarithm = compute_log2(rank) * i64::from(exponent.0) / 1000;
            multiply_by_exp2(1 << 40, -logarithm) as u64
        }))
    }

    /// Returns 0 if all weights are 0.
    pub fn draw_index(&self, key: RandomKey) -> usize {
        self.draw_index_below(key, self.0.len())
    }

    /// Draws among the first `bound` indexes only.
    pub fn draw_index_below(&self, key: RandomKey, bound: usize) -> usize {
        let totals = &self.0[..bound.min(self.0.len())];
        match totals.last() {
            None | Some(0) => 0,
            Some(&total) => {
                let point = key.draw_below(total);
                totals.partition_point(|&total| total <= point)
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn weighted_index_follows_zipf_and_skips_zero_weights() {
        let zipf = WeightedIndex::from_zipf(Exponent(1_000), 10);
        let keys = (0..30_000).map(|id| RandomKey(2).derive(id));
        let first_count = keys
            .clone()
            .filter(|&key| zipf.draw_index_below(key, 2) == 0)
            .count();
        assert!((19_600..20_400).contains(&first_count));
        let sparse = WeightedIndex::new([0, 5, 0]);
        assert!(keys.into_iter().all(|key| sparse.draw_index(key) == 1));
    }
}
