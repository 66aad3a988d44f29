//! Removes two steps at once, for steps that cancel each other out.

use crate::candidate::remove_steps;
use crate::search::{Search, SearchResult};
use crate::sizes::MAX_ACCEPTABLE_STEP_COUNT;

/// Only steps at most this far apart in the plan are paired.
const MAX_PAIR_DISTANCE: usize = 12;

pub(super) fn remove_step_pairs(search: &mut Search<'_>) -> SearchResult {
    let ids = search.list_step_ids(|_| true);
    // On a larger plan, sampling removes more steps for the same number of executions.
    if ids.len() > MAX_ACCEPTABLE_STEP_COUNT {
        return Ok(());
    }
    for (index, &first) in ids.iter().enumerate() {
        for &second in ids[index + 1..].iter().take(MAX_PAIR_DISTANCE) {
            if search.try_change(|plan| remove_steps(plan, &[first, second].into()))? {
                break;
            }
        }
    }
    Ok(())
}
