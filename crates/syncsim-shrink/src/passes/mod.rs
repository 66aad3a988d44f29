//! The shrink passes and their order. No pass knows any engine or bug.
//!
//! The cost of a candidate grows with its clients, its edits and its virtual duration, so the early
//! passes cut those in few executions, and the passes that need many executions come last.

mod amplification;
mod bulk_counts;
mod choices;
mod client_kinds;
mod client_merging;
mod clients;
mod counted_faults;
mod edit_merging;
mod edit_runs;
mod edit_values;
mod executed_edits;
mod explicit_faults;
mod fault_kinds;
mod fault_values;
mod message_selectors;
mod notebooks;
mod renumbering;
mod sampling;
mod services;
mod single_fault;
mod single_item;
mod startup;
mod step_pairs;
mod steps;
mod tabs;
mod time_gaps;
mod truncation;
mod weaker_faults;
mod windows;
mod witness;

use std::rc::Rc;

use syncsim_runner::failure::ShrinkStatus;

use self::executed_edits::restate_edits;
pub(crate) use self::sampling::try_samples;
use super::candidate::is_edit;
use super::options::ShrinkOptions;
use super::reduction::ChunkCounts;
use super::search::{FailingPlan, Search, SearchResult};
use super::sizes::{
    MAX_ACCEPTABLE_STEP_COUNT, MAX_READABLE_STEP_COUNT, MAX_SMALL_STEP_COUNT,
    MAX_UNAMPLIFIED_STEP_COUNT, MIN_WINDOWED_STEP_COUNT,
};

/// The shares of the available budget that removal may use before sampling gets its turn.
const COARSE_BUDGET_PERCENT: u64 = 30;
const FINE_BUDGET_PERCENT: u64 = 50;

pub(super) fn run_passes(search: &mut Search<'_>, options: ShrinkOptions) -> ShrinkStatus {
    if search.run_with_budget(100, |search| reduce_plan(search, options)) {
        return ShrinkStatus::Complete;
    }
    search.renew_budget();
    search.run_with_budget(100, restate_edits);
    ShrinkStatus::Partial
}

fn reduce_plan(search: &mut Search<'_>, options: ShrinkOptions) -> SearchResult {
    bulk_counts::reduce_bulk_counts(search)?;
    let whole_plan = search.get_best();
    if whole_plan.plan.steps.len() >= MIN_WINDOWED_STEP_COUNT {
        windows::find_failing_window(search)?;
    }
    let has_window = search.get_plan().steps.len() < whole_plan.plan.steps.len();
    let mut untried_plan = has_window.then_some(whole_plan);
    witness::slice_to_witness(search)?;
    search.run_with_budget(COARSE_BUDGET_PERCENT, reduce_large_plan);
    loop {
        // Removing single steps from a plan that still is large would use up the budget.
        while search.get_plan().steps.len() > MAX_SMALL_STEP_COUNT
            && sampling::find_smaller_sample(search)
        {
            reduce_coarsely(search, ChunkCounts::new(1, 4))?;
        }
        // The fine passes follow one another, and cost more than these samples where the failure is a race.
        if (MAX_ACCEPTABLE_STEP_COUNT + 1..=MAX_SMALL_STEP_COUNT)
            .contains(&search.get_plan().steps.len())
            && sampling::try_more_samples(search)?
        {
            reduce_coarsely(search, ChunkCounts::new(1, 4))?;
            continue;
        }
        let is_complete = search.run_with_budget(FINE_BUDGET_PERCENT, |search| {
            reduce_to_local_minimum(search, options)
        });
        let step_count = search.get_plan().steps.len();
        if step_count > MAX_ACCEPTABLE_STEP_COUNT
            && let Some(plan) = untried_plan.take()
            && reduce_whole_plan(search, plan, options)?
        {
            continue;
        }
        if step_count > MAX_ACCEPTABLE_STEP_COUNT && sampling::find_smaller_sample(search) {
            continue;
        }
        if !is_complete {
            reduce_to_local_minimum(search, options)?;
        }
        restate_edits(search)?;
        client_kinds::generalize_client_kind(search)?;
        return renumbering::renumber_ids(search);
    }
}

/// A window may fail in a way that needs many steps although the whole plan needs few. Returns true
/// if a reduction of `whole_plan` is the new best plan.
fn reduce_whole_plan(
    search: &mut Search<'_>,
    whole_plan: Rc<FailingPlan>,
    options: ShrinkOptions,
) -> SearchResult<bool> {
    search.try_exploration(|search| {
        search.replace_best(whole_plan);
        witness::slice_to_witness(search)?;
        search.run_with_budget(COARSE_BUDGET_PERCENT, reduce_large_plan);
        if search.get_plan().steps.len() <= MAX_SMALL_STEP_COUNT {
            search.run_with_budget(FINE_BUDGET_PERCENT, |search| {
                reduce_to_local_minimum(search, options)
            });
        }
        Ok(())
    })
}

/// Tries the slices and windows of a large plan again, with the targets that its edits really have.
fn slice_pinned_plan(search: &mut Search<'_>) -> SearchResult {
    if search.get_plan().steps.len() > MAX_SMALL_STEP_COUNT
        && executed_edits::pin_edit_targets(search)?
    {
        windows::find_failing_window(search)?;
        witness::slice_to_witness(search)?;
    }
    Ok(())
}

/// A plan that keeps many steps probably needs their volume. Removing them one by one would only
/// find the threshold, so something stronger takes their place first.
fn reduce_large_plan(search: &mut Search<'_>) -> SearchResult {
    reduce_coarsely(search, ChunkCounts::new(1, 2))?;
    if search.get_plan().steps.len() >= MIN_WINDOWED_STEP_COUNT
        && sampling::try_small_samples(search)?
    {
        reduce_coarsely(search, ChunkCounts::new(1, 2))?;
    }
    slice_pinned_plan(search)?;
    let previous_edit_count = search.list_step_ids(is_edit).len();
    reduce_coarsely(search, ChunkCounts::new(4, 4))?;
    let edit_count = search.list_step_ids(is_edit).len();
    let needs_volume = (MAX_UNAMPLIFIED_STEP_COUNT + 1..=MAX_SMALL_STEP_COUNT)
        .contains(&edit_count)
        && edit_count * 3 > previous_edit_count;
    if !needs_volume {
        reduce_coarsely(search, ChunkCounts::new(8, 16))?;
    }
    // A few samples are much cheaper than the passes that follow, and can all run at once.
    while search.get_plan().steps.len() > MAX_ACCEPTABLE_STEP_COUNT
        && sampling::try_few_samples(search)?
    {
        reduce_coarsely(search, ChunkCounts::new(1, 4))?;
    }
    if search.get_plan().steps.len() > MAX_UNAMPLIFIED_STEP_COUNT {
        replace_volume(search)?;
        reduce_coarsely(search, ChunkCounts::new(8, 16))?;
    }
    Ok(())
}

/// Replaces many weak steps with a few strong ones.
fn replace_volume(search: &mut Search<'_>) -> SearchResult {
    edit_merging::merge_edits(search)?;
    amplification::amplify_steps(search)?;
    edit_runs::replace_edit_runs(search)
}

fn reduce_to_local_minimum(search: &mut Search<'_>, options: ShrinkOptions) -> SearchResult {
    remove_finely(search)?;
    // The cost of simplifying a plan grows faster than its steps.
    if search.get_plan().steps.len() > MAX_READABLE_STEP_COUNT {
        replace_volume(search)?;
        remove_finely(search)?;
    }
    loop {
        simplify_and_remove_steps(search, options)?;
        let step_count = search.get_plan().steps.len();
        single_fault::replace_with_single_fault(search)?;
        if options.is_thorough() || step_count > MAX_READABLE_STEP_COUNT {
            counted_faults::remove_counted_edits(search)?;
            replace_volume(search)?;
            step_pairs::remove_step_pairs(search)?;
        }
        if search.get_plan().steps.len() > MAX_ACCEPTABLE_STEP_COUNT {
            single_item::reduce_to_single_item(search)?;
        }
        if search.get_plan().steps.len() == step_count {
            return Ok(());
        }
        remove_finely(search)?;
    }
}

/// Repeats while a simplification makes a step removable. A thorough search repeats while anything changes.
fn simplify_and_remove_steps(search: &mut Search<'_>, options: ShrinkOptions) -> SearchResult {
    loop {
        let previous_plan = search.get_plan().clone();
        simplify_steps(search)?;
        let step_count = search.get_plan().steps.len();
        remove_finely(search)?;
        let plan = search.get_plan();
        if *plan == previous_plan || (!options.is_thorough() && plan.steps.len() == step_count) {
            return Ok(());
        }
    }
}

/// Makes at most a few times `chunk_counts.max` attempts along each dimension of the plan.
fn reduce_coarsely(search: &mut Search<'_>, chunk_counts: ChunkCounts) -> SearchResult {
    truncation::truncate_end(search)?;
    notebooks::remove_notebooks(search, chunk_counts)?;
    clients::remove_clients(search, chunk_counts)?;
    services::remove_optional_services(search)?;
    time_gaps::cap_gaps(search)?;
    fault_kinds::remove_fault_kinds(search, chunk_counts)?;
    steps::remove_edits_by_target(search, chunk_counts)?;
    steps::remove_step_chunks(search, chunk_counts)
}

fn remove_finely(search: &mut Search<'_>) -> SearchResult {
    explicit_faults::make_faults_explicit(search)?;
    client_merging::merge_clients(search)?;
    reduce_coarsely(search, ChunkCounts::FINE)
}

fn simplify_steps(search: &mut Search<'_>) -> SearchResult {
    if search.get_plan().steps.len() > MAX_SMALL_STEP_COUNT {
        return Ok(());
    }
    message_selectors::select_messages_by_position(search)?;
    counted_faults::postpone_counted_faults(search)?;
    tabs::remove_tabs(search)?;
    client_kinds::merge_client_kinds(search)?;
    weaker_faults::weaken_faults(search)?;
    edit_values::simplify_edits(search)?;
    bulk_counts::minimize_bulk_steps(search)?;
    startup::replace_faults_with_startup(search)?;
    fault_values::simplify_faults(search)?;
    time_gaps::round_gaps(search)
}
