//! Selects faulty messages by position instead of by key. A position is readable, keeps its meaning
//! on another build, and lets the other passes change times and clients.

use syncsim_core::plan::{Action, MessageSelector, Step};
use syncsim_core::trace::FiredFault;

use crate::candidate::is_keyed_fault;
use crate::search::{Search, SearchResult};

pub(super) fn select_messages_by_position(search: &mut Search<'_>) -> SearchResult {
    let ids = search.list_step_ids(is_keyed_fault);
    if ids.is_empty() {
        return Ok(());
    }
    let fired_faults = search.list_fired_faults(search.get_plan().clone())?;
    let barrier = search.get_plan().barrier;
    for id in ids {
        search.try_step_change(id, |step| {
            convert_selector(step, &fired_faults);
            step.at = step.at.min(barrier);
        })?;
    }
    Ok(())
}

fn convert_selector(step: &mut Step, fired_faults: &[FiredFault]) {
    let Action::MessageFault(plan) = &mut step.action else {
        return;
    };
    let is_selected = |fired: &&FiredFault| {
        (fired.from, fired.to, MessageSelector::Key(fired.key))
            == (plan.from, plan.to, plan.message)
    };
    if let Some(fired) = fired_faults.iter().find(is_selected) {
        step.at = fired.time;
        plan.message = MessageSelector::Next {
            skip_count: fired.skip_count,
        };
    }
}
