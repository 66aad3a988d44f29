//! Replaces a fault with one that has only part of its effects, so that failures of one bug end with
//! the same step kinds and fall into one group.

use syncsim_core::contract::is_fault_allowed;
use syncsim_core::id::StepId;
use syncsim_core::plan::Step;
use syncsim_core::plan::action::WeakerFault;

use crate::candidate::{is_edit, map_times};
use crate::search::{Search, SearchResult};

/// Only this many last edits are made simultaneous.
const MAX_SIMULTANEOUS_EDIT_COUNT: usize = 4;

pub(super) fn weaken_faults(search: &mut Search<'_>) -> SearchResult {
    let faults: Vec<_> = search
        .get_plan()
        .steps
        .iter()
        .filter(|step| !is_edit(step))
        .cloned()
        .collect();
    for step in faults {
        if replace_with_simultaneity(search, step.id)? {
            continue;
        }
        for WeakerFault { kind, at, action } in list_weaker_faults(&step) {
            if is_fault_allowed(search.contract, kind)
                && search.try_step_change(step.id, |step| {
                    *step = Step {
                        at,
                        action,
                        ..*step
                    }
                })?
            {
                break;
            }
        }
    }
    Ok(())
}

/// Removes a fault and the time between some edits, which are then concurrent without it.
fn replace_with_simultaneity(search: &mut Search<'_>, id: StepId) -> SearchResult<bool> {
    let edits = search
        .get_plan()
        .steps
        .iter()
        .rev()
        .filter(|step| is_edit(step));
    let times: Vec<_> = edits
        .map(|step| step.at)
        .take(MAX_SIMULTANEOUS_EDIT_COUNT)
        .collect();
    for (index, &start) in times.iter().enumerate().skip(1) {
        for &end in [times[index - 1], times[0]]
            .iter()
            .filter(|&&end| end > start)
        {
            let is_accepted = search.try_change(|plan| {
                plan.steps.retain(|step| step.id != id);
                map_times(plan, |time| {
                    if (start..=end).contains(&time) {
                        start
                    } else {
                        time
                    }
                });
            })?;
            if is_accepted {
                return Ok(true);
            }
        }
    }
    Ok(false)
}

/// Returns the replacements of `step`, the weakest first.
fn list_weaker_faults(step: &Step) -> Vec<WeakerFault> {
    let strongest = step.action.as_kind().find_weaker_fault(step.at);
    let find_next = |fault: &WeakerFault| fault.action.as_kind().find_weaker_fault(fault.at);
    let mut faults: Vec<_> = std::iter::successors(strongest, find_next).collect();
    faults.reverse();
    faults
}
