//! A set of the writes to one register, by their index in execution order.

/// A set keeps at least the indexes that are less than this far below its highest one. That bounds
/// the memory of a register's relation. A forgotten write counts as concurrent, which excuses more.
pub const WINDOW_WRITE_COUNT: usize = 4_096;

const WORD_BITS: usize = u64::BITS as usize;
const MAX_WORD_COUNT: usize = WINDOW_WRITE_COUNT / WORD_BITS + 1;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct WriteSet {
    /// The number of words before `words`, whose bits are all 0.
    first_word_index: usize,
    words: Vec<u64>,
}

impl WriteSet {
    pub fn contains(&self, index: usize) -> bool {
        self.get_word(index / WORD_BITS) >> (index % WORD_BITS) & 1 == 1
    }

    pub fn insert(&mut self, index: usize) {
        self.merge_word(index / WORD_BITS, 1 << (index % WORD_BITS));
    }

    /// Adds the indexes of `other`, and returns true if any was new.
    pub fn insert_all(&mut self, other: &Self) -> bool {
        let mut has_changed = false;
        for (offset, &word) in other.words.iter().enumerate().rev() {
            has_changed |= self.merge_word(other.first_word_index + offset, word);
        }
        has_changed
    }

    pub fn intersect_with(&mut self, other: &Self) {
        for (word_index, word) in (self.first_word_index..).zip(&mut self.words) {
            *word &= other.get_word(word_index);
        }
    }

    fn get_word(&self, word_index: usize) -> u64 {
        let offset = word_index.checked_sub(self.first_word_index);
        offset
            .and_then(|offset| self.words.get(offset).copied())
            .unwrap_or(0)
    }

    /// Sets `bits` in one word, and returns true if any was new.
    fn merge_word(&mut self, word_index: usize, bits: u64) -> bool {
        if word_index < self.first_word_index || bits & !self.get_word(word_index) == 0 {
            return false;
        }
        let first_word_index = (word_index + 1).saturating_sub(MAX_WORD_COUNT);
        if first_word_index > self.first_word_index {
            let dropped_count = (first_word_index - self.first_word_index).min(self.words.len());
            self.words.drain(..dropped_count);
            self.first_word_index = first_word_index;
        }
        let offset = word_index - self.first_word_index;
        if offset >= self.words.len() {
            self.words.resize(offset + 1, 0);
        }
        self.words[offset] |= bits;
        true
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;
    use crate::random::RandomKey;

    fn draw_set(key: RandomKey, bound: u64) -> (WriteSet, BTreeSet<usize>) {
        let indexes = (0..400).map(|draw| key.derive(draw).draw_below(bound) as usize);
        let mut set = WriteSet::default();
        indexes.clone().for_each(|index| set.insert(index));
        (set, indexes.collect())
    }

    #[test]
    fn a_set_has_no_extra_index_and_forgets_only_those_outside_the_window() {
        for (seed, bound) in (0..).zip([100, 4_000, 6_000, 20_000]) {
            let (first, first_indexes) = draw_set(RandomKey(seed).derive(0), bound);
            let (second, second_indexes) = draw_set(RandomKey(seed).derive(1), bound);
            let mut union = first.clone();
            assert!(union.insert_all(&second));
            assert!(!union.insert_all(&second));
            let mut intersection = first;
            intersection.intersect_with(&second);
            for (set, expected) in [
                (union, &first_indexes | &second_indexes),
                (intersection, &first_indexes & &second_indexes),
            ] {
                assert!(set.words.len() <= MAX_WORD_COUNT);
                for index in 0..bound as usize {
                    if set.contains(index) || index + WINDOW_WRITE_COUNT >= bound as usize {
                        assert_eq!(set.contains(index), expected.contains(&index), "{index}");
                    }
                }
            }
        }
    }
}
