//! Keeps only the witness item's creation and a few updates, all at one time.
//!
//! A seed may have needed many steps to make two edits concurrent. This is the last resort, because
//! simultaneous edits could also trigger another bug with the same failure kind.

use super::edit_values::change_edit;
use crate::plan::Step;
use crate::shrink::search::{Search, SearchResult};

pub(super) fn reduce_to_concurrent_edits(search: &mut Search<'_, '_>) -> SearchResult {
    let witness_edit = search
        .get_witness_step()
        .and_then(|step| step.action.get_edit())
        .cloned();
    let (Some(item), Some(witness_edit)) = (search.get_witness().item, witness_edit) else {
        return Ok(());
    };
    // An edit whose target is gone falls back to another item, so the stated target is not enough.
    let is_related = |step: &Step| {
        step.action.get_edit().is_some_and(|edit| {
            edit.notebook == witness_edit.notebook
                && (edit.target == Some(item) || edit.kind == witness_edit.kind)
        })
    };
    search.try_change(|plan| {
        plan.steps
            .retain(|step| step.id.0 == item.0 || is_related(step));
        for step in plan.steps.iter_mut().filter(|step| step.id.0 != item.0) {
            step.at = plan.barrier;
            change_edit(step, |edit| edit.target = edit.target.and(Some(item)));
        }
    })?;
    Ok(())
}
