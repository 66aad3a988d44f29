//! Removal of as many elements of a set as possible, in chunks of halving length.

use std::collections::BTreeSet;

use syncsim_core::plan::Plan;

use super::search::{Search, SearchResult, Stopped};

/// If more chunks than this are all necessary, removal cannot make the plan readable, and smaller
/// chunks would cost thousands of executions. The pass then stops.
const MAX_NECESSARY_CHUNK_COUNT: usize = 128;

/// So few elements are removed singly, because most of them are necessary.
const MAX_UNCHUNKED_ELEMENT_COUNT: usize = 6;

impl Search<'_, '_> {
    /// Tries to remove all of `elements`, then each half, each quarter and so on, from the end.
    /// It stops before a round would have more than `max_chunk_count` chunks.
    pub fn remove_elements<T: Copy + Ord>(
        &mut self,
        mut elements: Vec<T>,
        max_chunk_count: usize,
        remove_from_plan: impl Fn(&mut Plan, &BTreeSet<T>),
    ) -> SearchResult {
        let mut chunk_length = elements.len();
        while !elements.is_empty() && elements.len().div_ceil(chunk_length) <= max_chunk_count {
            let previous_length = elements.len();
            let mut end = previous_length;
            while end > 0 {
                let start = end.saturating_sub(chunk_length);
                let chunk = elements[start..end].iter().copied().collect();
                if self.try_change(|plan| remove_from_plan(plan, &chunk))? {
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
            if elements.len() <= MAX_UNCHUNKED_ELEMENT_COUNT.min(max_chunk_count) {
                chunk_length = 1;
            }
        }
        Ok(())
    }
}
