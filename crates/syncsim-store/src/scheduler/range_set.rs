//! A set of seed indexes, stored as disjoint ranges.

use std::collections::BTreeMap;
use std::ops::Range;

#[derive(Debug, Default)]
pub(super) struct RangeSet {
    /// The end of each range, by its start.
    ends: BTreeMap<u64, u64>,
    index_count: u64,
}

impl RangeSet {
    pub fn from_range(range: Range<u64>) -> Self {
        let mut set = Self::default();
        set.insert_disjoint(range);
        set
    }

    pub fn count_indexes(&self) -> u64 {
        self.index_count
    }

    /// Removes `range` and returns the parts of it that were in the set.
    pub fn remove(&mut self, range: Range<u64>) -> Vec<Range<u64>> {
        let mut removed = Vec::new();
        while let Some((&start, &end)) = self.ends.range(..range.end).next_back() {
            let overlap = start.max(range.start)..end.min(range.end);
            if overlap.is_empty() {
                break;
            }
            self.ends.remove(&start);
            self.index_count -= end - start;
            self.insert_disjoint(start..overlap.start);
            self.insert_disjoint(overlap.end..end);
            removed.push(overlap);
        }
        removed
    }

    /// Returns the lowest run of at most `max_count` consecutive indexes.
    pub fn get_lowest(&self, max_count: u64) -> Option<Range<u64>> {
        let (&start, &end) = self.ends.first_key_value()?;
        Some(start..end.min(start + max_count))
    }

    /// Returns the highest run of at most `max_count` consecutive indexes.
    pub fn get_highest(&self, max_count: u64) -> Option<Range<u64>> {
        let (&start, &end) = self.ends.last_key_value()?;
        Some(start.max(end.saturating_sub(max_count))..end)
    }

    fn insert_disjoint(&mut self, range: Range<u64>) {
        if !range.is_empty() {
            self.ends.insert(range.start, range.end);
            self.index_count += range.end - range.start;
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn behaves_like_a_set_of_indexes(
            removals in prop::collection::vec((0..70u64, 0..20u64), 0..20),
        ) {
            let mut set = RangeSet::from_range(0..64);
            let mut expected: BTreeSet<u64> = (0..64).collect();
            for (start, count) in removals {
                let range = start..start + count;
                let removed: BTreeSet<u64> = set.remove(range.clone()).into_iter().flatten().collect();
                prop_assert_eq!(removed, range.filter(|index| expected.remove(index)).collect());
                prop_assert_eq!(set.count_indexes(), expected.len() as u64);
                prop_assert_eq!(set.get_lowest(1).map(|run| run.start), expected.first().copied());
                prop_assert_eq!(set.get_highest(1).map(|run| run.start), expected.last().copied());
            }
        }
    }
}
