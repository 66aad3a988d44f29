//! Tries random samples of a large plan, each with random stress.
//!
//! A failure that rests on a coincidence, such as a race or a count of edits that fills a page, is
//! lost by almost every removal, and by almost every amplification too. But a sample is cheap, so
//! thousands can be tried until the coincidence recurs in one. They run in [subsearches](crate::subsearch).

mod dense;
mod near_miss;
mod selection;
mod stress;

use syncsim_core::plan::Plan;
use syncsim_core::random::RandomKey;

pub(super) use self::near_miss::NearMisses;
pub(super) use self::selection::is_permanent;
pub(super) use self::stress::add_amplifications;
use super::choices::Choices;
use super::windows::create_random_window;
use crate::search::{Search, SearchResult};
use crate::sizes::MAX_ACCEPTABLE_STEP_COUNT;
use crate::subsearch::SampleMix;

/// The subsets have up to this many sizes, each half of the previous one. Smaller ones fail too
/// rarely for the fixed cost of an execution (journal/shrinker.md).
const MAX_SIZE_COUNT: usize = 5;
const MIN_SUBSET_STEP_COUNT: usize = 12;
/// What a dense plan or a window costs is estimated from so many steps of the best plan.
const SMALL_SAMPLE_STEP_COUNT: usize = 150;
/// Of the remaining budget. The rest is for reducing the sample.
const BUDGET_PERCENT: u64 = 75;
/// An early series may use its base, plus its factor times the best plan's work.
const SMALL_SAMPLES_BASE_WORK: u64 = 6_000_000;
const SMALL_SAMPLES_FACTOR: u64 = 16;
const FEW_SAMPLES_BASE_WORK: u64 = 300_000;
const FEW_SAMPLES_FACTOR: u64 = 16;
/// That of the series which precedes the fine passes.
const MORE_SAMPLES_WORK: u64 = 1_000_000;
/// A subsearch ends if this many samples in a row were invalid or had been tried.
const MAX_SKIPPED_SAMPLE_COUNT: u32 = 100;
/// A subsearch continues so many near misses, and then one in 64 samples.
const INITIAL_NEAR_MISS_COUNT: usize = 1;

#[derive(Clone, Copy)]
enum SampleKind {
    Dense,
    Window,
    /// With about this many steps.
    Subset(usize),
}

/// Returns true if a sample with fewer steps is the new best plan.
pub(super) fn find_smaller_sample(search: &mut Search<'_>) -> bool {
    let step_count = search.get_plan().steps.len();
    search.run_with_budget(BUDGET_PERCENT, |search| {
        search.run_subsearches(SampleMix::All, u64::MAX).map(drop)
    });
    search.get_plan().steps.len() < step_count
}

/// Like [`find_smaller_sample`], with a fraction of its work.
pub(super) fn try_few_samples(search: &mut Search<'_>) -> SearchResult<bool> {
    let max_work = FEW_SAMPLES_BASE_WORK + FEW_SAMPLES_FACTOR * search.compute_best_work();
    search.run_subsearches(SampleMix::All, max_work)
}

/// Like [`try_few_samples`], for a plan that the volume stage has not made small.
pub(super) fn try_more_samples(search: &mut Search<'_>) -> SearchResult<bool> {
    search.run_subsearches(SampleMix::All, MORE_SAMPLES_WORK)
}

/// Tries only dense plans and windows, because a subset of a large plan has hundreds of steps and
/// most of the clients. Returns true if one is the new best plan.
///
/// Stress can trigger another bug with the same symptom, so this follows the first removals
/// (journal/cheaper-shrinks.md).
pub(super) fn try_small_samples(search: &mut Search<'_>) -> SearchResult<bool> {
    let max_work = SMALL_SAMPLES_BASE_WORK + SMALL_SAMPLES_FACTOR * search.compute_best_work();
    search.run_subsearches(SampleMix::Small, max_work)
}

/// The body of a subsearch. It ends at the first sample that is accepted, or with the budget.
pub(crate) fn try_samples(search: &mut Search<'_>, mix: SampleMix) -> SearchResult {
    let kinds = list_weighted_kinds(search, mix);
    let total_weight = kinds.iter().map(|(_, weight)| weight).sum();
    let mut near_misses = NearMisses::new(INITIAL_NEAR_MISS_COUNT);
    let mut skipped_count = 0;
    while skipped_count < MAX_SKIPPED_SAMPLE_COUNT {
        let key = search.generate_random_key();
        let mut offset = key.derive_named("kind").draw_below(total_weight);
        let is_drawn = |(_, weight): &&(SampleKind, u64)| {
            let is_drawn = offset < *weight;
            offset = offset.saturating_sub(*weight);
            is_drawn
        };
        let (kind, _) = *kinds.iter().find(is_drawn).expect("offset < total_weight");
        let create_plan = |search: &Search<'_>| create_sample(search, kind, key);
        let previous_work = search.get_remaining_work();
        if search.try_plan(create_plan)? || near_misses.try_near_miss(search, create_plan)? {
            break;
        }
        let is_skipped = search.get_remaining_work() == previous_work;
        skipped_count = if is_skipped { skipped_count + 1 } else { 0 };
    }
    Ok(())
}

/// Returns each kind with a positive weight, such that it gets a fixed share of the work.
fn list_weighted_kinds(search: &Search<'_>, mix: SampleMix) -> Vec<(SampleKind, u64)> {
    let step_count = search.get_plan().steps.len();
    let small_step_count = SMALL_SAMPLE_STEP_COUNT.min(step_count / 2);
    let mut shares = vec![(SampleKind::Dense, 8, small_step_count)];
    if step_count / 2 >= MAX_ACCEPTABLE_STEP_COUNT {
        shares.push((SampleKind::Window, 4, small_step_count));
    }
    if mix == SampleMix::All {
        // Every size gets the same work, because it is unknown which one fails most often for its cost.
        let sizes = std::iter::successors(Some(step_count * 3 / 4), |size| Some(size / 2));
        let sizes = sizes
            .take(MAX_SIZE_COUNT)
            .filter(|&size| size >= MIN_SUBSET_STEP_COUNT);
        let share = 10 / sizes.clone().count().max(1) as u64;
        shares.extend(sizes.map(|size| (SampleKind::Subset(size), share, size)));
    }
    let compute_weight =
        |(kind, share, size): (_, u64, _)| (kind, 1 + (share << 40) / search.estimate_work(size));
    shares.into_iter().map(compute_weight).collect()
}

/// Returns `None` unless the sample has fewer steps than the best plan.
fn create_sample(search: &Search<'_>, kind: SampleKind, key: RandomKey) -> Option<Plan> {
    let step_count = search.get_plan().steps.len();
    let choices = &mut Choices::new(key);
    let mut plan = match kind {
        SampleKind::Dense => dense::create_dense_plan(search, step_count * 3 / 4, choices)?,
        SampleKind::Window => create_random_window(search, key, choices)?,
        SampleKind::Subset(size) => selection::select_steps(search, size, choices),
    };
    if matches!(kind, SampleKind::Dense) {
        stress::add_dense_stress(search, &mut plan, choices);
    } else {
        stress::add_stress(search, &mut plan, choices);
    }
    (plan.steps.len() < step_count).then_some(plan)
}
