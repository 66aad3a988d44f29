//! Keeps only the edits of the witness item, and makes them simultaneous or adds one message fault.
//!
//! A seed may have needed many steps to make two edits concurrent or to cause one retry. This is the
//! last resort, because it could also trigger another bug with the same failure kind.

use syncsim_core::plan::{Plan, Step};
use syncsim_core::time::VirtualDuration;

use super::edit_values::change_edit;
use super::single_fault::try_single_faults;
use crate::candidate::{map_gaps, map_times};
use crate::search::{Search, SearchResult};

pub(super) fn reduce_to_single_item(search: &mut Search<'_>) -> SearchResult {
    // An edit whose target is gone falls back to another item, so the stated target is not enough.
    for includes_same_kind in [false, true] {
        let Some(plan) = slice_to_item(search, includes_same_kind) else {
            break;
        };
        let mut simultaneous = plan.clone();
        let creation_time = plan.steps[0].at;
        map_times(&mut simultaneous, |time| {
            if time > creation_time {
                plan.barrier
            } else {
                time
            }
        });
        if search.try_change(|plan| *plan = simultaneous)? || try_single_faults(search, plan)? {
            break;
        }
    }
    Ok(())
}

/// Returns the plan of the item's creation, the witness edit and the item's updates, a second apart.
fn slice_to_item(search: &Search<'_>, includes_same_kind: bool) -> Option<Plan> {
    let item = search.get_witness().item?;
    let witness = search.get_witness_step()?;
    let witness_edit = witness.action.get_edit()?;
    let is_related = |step: &Step| {
        step.action.get_edit().is_some_and(|edit| {
            let is_same_kind =
                edit.notebook == witness_edit.notebook && edit.kind == witness_edit.kind;
            edit.target == Some(item) || includes_same_kind && is_same_kind
        })
    };
    let mut plan = search.get_plan().clone();
    plan.steps
        .retain(|step| step.id.0 == item.0 || step.id == witness.id || is_related(step));
    for step in &mut plan.steps {
        change_edit(step, |edit| edit.target = edit.target.and(Some(item)));
    }
    plan.barrier = plan.barrier + VirtualDuration(1);
    map_gaps(&mut plan, |_, _| VirtualDuration::from_secs(1));
    Some(plan)
}
