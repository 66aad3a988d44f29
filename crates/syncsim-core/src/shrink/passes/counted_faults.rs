//! Moves a fault that counts effects or messages to a later step, with a lower count.
//!
//! The steps that only used up the count become removable.

use crate::plan::{Action, MessageSelector, Step};
use crate::shrink::search::{Search, SearchResult};

/// The counts that are tried at each later time.
const MAX_NEW_COUNT: u32 = 3;
/// Only the times of this many last steps are tried.
const MAX_TIME_COUNT: usize = 8;

/// Returns the number of effects or messages that the step lets pass before it acts.
fn get_skip_count(step: &Step) -> u32 {
    match &step.action {
        Action::Crash {
            trigger: Some(trigger),
            ..
        } => trigger.count - 1,
        Action::MessageFault(plan) => match plan.message {
            MessageSelector::Next { skip_count } => skip_count,
            MessageSelector::Key(_) => 0,
        },
        _ => 0,
    }
}

fn set_skip_count(step: &mut Step, skip_count: u32) {
    match &mut step.action {
        Action::Crash {
            trigger: Some(trigger),
            ..
        } => trigger.count = skip_count + 1,
        Action::MessageFault(plan) => plan.message = MessageSelector::Next { skip_count },
        _ => {}
    }
}

pub(super) fn postpone_counted_faults(search: &mut Search<'_, '_>) -> SearchResult {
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
