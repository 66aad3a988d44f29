//! Removal of as many elements of a set as possible, in chunks of halving length.

use std::collections::BTreeSet;

use syncsim_core::plan::Plan;

use super::search::{Search, SearchResult, Stopped};

/// If more chunks than this are all necessary, removal cannot make the plan readable, and smaller
/// chunks would cost thousands of executions. The pass then stops.
const MAX_NECESSARY_CHUNK_COUNT: usize = 128;

/// So few elements are removed singly, because most of them are necessary.
const MAX_UNCHUNKED_ELEMENT_COUNT: usize = 6;

/// The numbers of chunks in the first round of a removal, and at most in its last.
#[derive(Clone, Copy)]
pub(super) struct ChunkCounts {
    pub first: usize,
    pub max: usize,
}

impl ChunkCounts {
    pub const ALL: Self = Self::new(1, usize::MAX);
    /// For elements of which no large chunk was removable before.
    pub const FINE: Self = Self::new(16, usize::MAX);

    pub const fn new(first: usize, max: usize) -> Self {
        Self { first, max }
    }
}

impl Search<'_> {
    /// Tries to remove each chunk of `elements`, from the end, in rounds that halve the chunks.
    pub fn remove_elements<T: Copy + Ord>(
        &mut self,
        mut elements: Vec<T>,
        chunk_counts: ChunkCounts,
        remove_from_plan: impl Fn(&mut Plan, &BTreeSet<T>),
    ) -> SearchResult {
        let mut chunk_length = elements.len().div_ceil(chunk_counts.first);
        while !elements.is_empty() && elements.len().div_ceil(chunk_length) <= chunk_counts.max {
            let previous_length = elements.len();
            let mut end = previous_length;
            while end > 0 {
                let start = end.saturating_sub(chunk_length);
                // A prediction repeats known attempts without calling this.
                let remove_chunk = |plan: &mut Plan| {
                    remove_from_plan(plan, &elements[start..end].iter().copied().collect());
                };
                if self.try_change(remove_chunk)? {
                    elements.drain(start..end);
                }
                end = start;
            }
            if chunk_length > 1
                && elements.len() == previous_length
                && previous_length / chunk_length > MAX_NECESSARY_CHUNK_COUNT
            {
                return Err(Stopped);
            }
            if chunk_length == 1 {
                break;
            }
            chunk_length = chunk_length.min(elements.len()).div_ceil(2);
            if elements.len() <= MAX_UNCHUNKED_ELEMENT_COUNT.min(chunk_counts.max) {
                chunk_length = 1;
            }
        }
        Ok(())
    }
}
