//! Tries random samples of a large plan, each with random stress.
//!
//! A failure that rests on a coincidence, such as a race or a count of edits that fills a page, is
//! lost by almost every removal, and by almost every amplification too. But a sample is cheap, so
//! thousands can be tried until the coincidence recurs in one.

mod near_miss;
mod selection;
mod stress;

pub(super) use self::near_miss::NearMisses;
pub(super) use self::selection::is_permanent;
pub(super) use self::stress::{add_amplifications, add_stress};
use super::choices::Choices;
use crate::search::{Search, SearchResult};

/// The samples have up to this many sizes, each half of the previous one. Smaller samples fail too
/// rarely for the fixed cost of an execution (journal/shrinker.md).
const MAX_SIZE_COUNT: usize = 5;
const MIN_SAMPLE_STEP_COUNT: usize = 12;
/// Of the remaining budget. The rest is for reducing the sample.
const BUDGET_PERCENT: u64 = 75;
const EARLY_SAMPLE_COUNT: usize = 64;
/// Ends the search if this many samples in a row were not executed: all have been tried.
const MAX_SKIPPED_SAMPLE_COUNT: u32 = 100;

/// Returns true if a sample with fewer steps is the new best plan.
pub(super) fn find_smaller_sample(search: &mut Search<'_, '_>) -> bool {
    let step_count = search.get_plan().steps.len();
    search.run_with_budget(BUDGET_PERCENT, |search| try_samples(search, usize::MAX));
    search.get_plan().steps.len() < step_count
}

/// Like [`find_smaller_sample`], with at most `EARLY_SAMPLE_COUNT` samples.
pub(super) fn try_few_samples(search: &mut Search<'_, '_>) -> SearchResult<bool> {
    let step_count = search.get_plan().steps.len();
    try_samples(search, EARLY_SAMPLE_COUNT)?;
    Ok(search.get_plan().steps.len() < step_count)
}

fn try_samples(search: &mut Search<'_, '_>, max_count: usize) -> SearchResult {
    let step_count = search.get_plan().steps.len();
    let sizes = std::iter::successors(Some(step_count * 3 / 4), |size| Some(size / 2));
    // Every size gets the same work, because it is unknown which one fails most often for its cost.
    // The work is estimated, or the next sample would depend on a result, and could not be predicted.
    let mut work_by_size: Vec<(u64, usize)> = (sizes.take(MAX_SIZE_COUNT))
        .filter(|&size| size >= MIN_SAMPLE_STEP_COUNT)
        .map(|size| (0, size))
        .collect();
    let best_hash = search.hash_best();
    let mut near_misses = NearMisses::default();
    let mut skipped_count = 0;
    for _ in 0..max_count {
        let Some((work, size)) = work_by_size.iter_mut().min() else {
            break;
        };
        let key = search.generate_random_key();
        let create_sample = |search: &Search<'_, '_>| {
            let mut choices = Choices::new(key);
            let mut plan = selection::select_steps(search, *size, &mut choices);
            stress::add_stress(search, &mut plan, &mut choices);
            (plan.steps.len() < step_count).then_some(plan)
        };
        let previous_work = search.get_remaining_work();
        if search.try_sample(best_hash, *size, create_sample)?
            || near_misses.try_near_miss(search, create_sample)?
        {
            break;
        }
        *work += search.estimate_work(*size);
        skipped_count = if search.get_remaining_work() == previous_work {
            skipped_count + 1
        } else {
            0
        };
        if skipped_count == MAX_SKIPPED_SAMPLE_COUNT {
            break;
        }
    }
    Ok(())
}
