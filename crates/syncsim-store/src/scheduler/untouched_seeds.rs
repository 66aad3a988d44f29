//! The indexes of a campaign's seeds that have had neither a lease nor a record.

use std::ops::Range;

use rangemap::RangeSet;

#[derive(Debug)]
pub(super) struct UntouchedSeeds {
    indexes: RangeSet<u64>,
    index_count: u64,
}

impl UntouchedSeeds {
    pub fn new(seed_count: u64) -> Self {
        Self {
            indexes: (seed_count > 0)
                .then_some(0..seed_count)
                .into_iter()
                .collect(),
            index_count: seed_count,
        }
    }

    /// No index of `range` may be in the set.
    pub fn insert(&mut self, range: Range<u64>) {
        if !range.is_empty() {
            debug_assert!(!self.indexes.overlaps(&range));
            self.index_count += range.end - range.start;
            self.indexes.insert(range);
        }
    }

    pub fn count_indexes(&self) -> u64 {
        self.index_count
    }

    pub fn contains(&self, index: u64) -> bool {
        self.indexes.contains(&index)
    }

    pub fn count_indexes_below(&self, end: u64) -> u64 {
        let runs = self.indexes.iter().take_while(|run| run.start < end);
        runs.map(|run| run.end.min(end) - run.start).sum()
    }

    pub fn list_indexes(&self, range: Range<u64>) -> impl Iterator<Item = u64> {
        let Range { start, end } = range;
        let runs = self.indexes.overlapping(range);
        runs.flat_map(move |run| run.start.max(start)..run.end.min(end))
    }

    /// Removes `range` and returns the parts of it that were in the set.
    pub fn remove(&mut self, range: Range<u64>) -> Vec<Range<u64>> {
        if range.is_empty() {
            return Vec::new();
        }
        let clamp_run = |run: &Range<u64>| run.start.max(range.start)..run.end.min(range.end);
        let removed: Vec<_> = self.indexes.overlapping(&range).map(clamp_run).collect();
        self.index_count -= removed.iter().map(|run| run.end - run.start).sum::<u64>();
        self.indexes.remove(range);
        removed
    }

    /// Returns the lowest run of at most `max_count` consecutive indexes.
    pub fn get_lowest(&self, max_count: u64) -> Option<Range<u64>> {
        let run = self.indexes.first()?;
        Some(run.start..run.end.min(run.start + max_count))
    }

    /// Returns the highest run of at most `max_count` consecutive indexes.
    pub fn get_highest(&self, max_count: u64) -> Option<Range<u64>> {
        let run = self.indexes.last()?;
        Some(run.start.max(run.end.saturating_sub(max_count))..run.end)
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
            let mut set = UntouchedSeeds::new(64);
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
