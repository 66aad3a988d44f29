//! Lowers the count of a fault that counts effects or messages, and removes the steps that only
//! used up that count.

use std::collections::BTreeSet;

use syncsim_core::plan::Step;

use crate::candidate::is_edit;
use crate::search::{Search, SearchResult};
use crate::sizes::MAX_SMALL_STEP_COUNT;

/// The counts that are tried at each later time.
const MAX_NEW_COUNT: u32 = 3;
/// Only the times of this many last steps are tried.
const MAX_TIME_COUNT: usize = 8;
/// With each edit, at most this many sets of faults get a lower count.
const MAX_FAULT_SET_COUNT: usize = 4;

/// Returns the number of effects or messages that the step lets pass before it acts.
fn get_skip_count(step: &Step) -> u32 {
    step.action.as_kind().get_skip_count()
}

fn set_skip_count(step: &mut Step, skip_count: u32) {
    step.action.as_kind_mut().set_skip_count(skip_count);
}

/// Removes an edit and lowers the counts that include it by one, so that each fault keeps its target.
pub(super) fn remove_counted_edits(search: &mut Search<'_>) -> SearchResult {
    if search.get_plan().steps.len() > MAX_SMALL_STEP_COUNT {
        return Ok(());
    }
    for id in search.list_step_ids(is_edit).into_iter().rev() {
        let skip_counts = search.get_plan().steps.iter().map(get_skip_count);
        let skip_counts: BTreeSet<_> = skip_counts.filter(|&count| count > 0).collect();
        // The edit's position in the count is unknown, and only the faults after it must change.
        for min_count in skip_counts.into_iter().take(MAX_FAULT_SET_COUNT) {
            let is_accepted = search.try_change(|plan| {
                plan.steps.retain(|step| step.id != id);
                for step in &mut plan.steps {
                    let skip_count = get_skip_count(step);
                    if skip_count >= min_count {
                        set_skip_count(step, skip_count - 1);
                    }
                }
            })?;
            if is_accepted {
                break;
            }
        }
    }
    Ok(())
}

/// Moves a fault to a later step, with a lower count.
pub(super) fn postpone_counted_faults(search: &mut Search<'_>) -> SearchResult {
    for id in search.list_step_ids(|step| get_skip_count(step) > 0) {
        let Some(step) = search.get_plan().find_step(id) else {
            continue;
        };
        let times = search.get_plan().steps.iter().rev().map(|other| other.at);
        let times = times
            .take_while(|&time| time > step.at)
            .take(MAX_TIME_COUNT);
        let skip_counts = 0..get_skip_count(step).min(MAX_NEW_COUNT);
        let variants: Vec<_> = times
            .flat_map(|time| skip_counts.clone().map(move |count| (time, count)))
            .collect();
        for (time, skip_count) in variants {
            // The fault stays ahead of the other steps of its new time, because sorting is stable.
            let is_accepted = search.try_step_change(id, |step| {
                step.at = time;
                set_skip_count(step, skip_count);
            })?;
            if is_accepted {
                break;
            }
        }
    }
    Ok(())
}
