//! Makes each edit step name the kind and the target that the engine receives.
//!
//! An impossible edit, such as a move without a second item, falls back to another kind or item. Its
//! planned kind would mislead the reader, and split one bug into a group for each planned kind.

use std::collections::BTreeMap;

use syncsim_core::id::StepId;
use syncsim_core::plan::{Action, Plan, Step, action};

use super::edit_values::change_edit;
use crate::recording::ExecutedEdit;
use crate::search::{Search, SearchResult};

/// Each accepted change may change what later edits fall back to.
const MAX_ROUND_COUNT: usize = 3;
/// Only this many edits of a round are tried on their own.
const MAX_SINGLE_EDIT_COUNT: usize = 16;

pub(super) fn restate_edits(search: &mut Search<'_>) -> SearchResult {
    for _ in 0..MAX_ROUND_COUNT {
        let previous_plan = search.get_plan().clone();
        let mut edits = search.list_executed_edits()?;
        edits.retain(|edit| is_misstated(&previous_plan, edit));
        let restate_all = |plan: &mut Plan| edits.iter().for_each(|edit| restate_edit(plan, edit));
        if !search.try_change(restate_all)? {
            for edit in edits.iter().take(MAX_SINGLE_EDIT_COUNT) {
                restate_single_edit(search, edit)?;
            }
        }
        if *search.get_plan() == previous_plan {
            break;
        }
    }
    Ok(())
}

/// Restates all edits at once. Returns true if that has changed the best plan.
///
/// The item that an edit falls back to depends on all others, so in a large plan almost every
/// removal would change it. Afterwards the edits of one item can be told from the rest.
pub(super) fn pin_edit_targets(search: &mut Search<'_>) -> SearchResult<bool> {
    let edits = search.list_executed_edits()?;
    search.try_change(|plan| {
        let edits = BTreeMap::from_iter(edits.iter().map(|edit| (StepId(edit.id.0), edit)));
        for step in &mut plan.steps {
            if let Some(edit) = edits.get(&step.id) {
                restate_step(step, edit);
            }
        }
    })
}

fn is_misstated(plan: &Plan, edit: &ExecutedEdit) -> bool {
    let intent = (plan.find_step(StepId(edit.id.0))).and_then(|step| step.action.get_edit());
    intent.is_some_and(|intent| intent.kind != edit.kind || intent.target != edit.target)
}

fn restate_edit(plan: &mut Plan, edit: &ExecutedEdit) {
    if let Some(step) = plan.steps.iter_mut().find(|step| step.id.0 == edit.id.0) {
        restate_step(step, edit);
    }
}

fn restate_step(step: &mut Step, edit: &ExecutedEdit) {
    change_edit(step, |intent| {
        intent.kind = edit.kind.clone();
        intent.target = edit.target;
    });
}

/// The failure may need the read with which the author looked for the planned target. A `read` step
/// then replaces the edit, or precedes it.
fn restate_single_edit(search: &mut Search<'_>, edit: &ExecutedEdit) -> SearchResult<bool> {
    let steps = &search.get_plan().steps;
    let find_author = |(index, step): (usize, &Step)| {
        let intent = step.action.get_edit().filter(|_| step.id.0 == edit.id.0)?;
        Some((index, intent.client))
    };
    let Some((index, client)) = steps.iter().enumerate().find_map(find_author) else {
        return Ok(false);
    };
    let read = Step {
        id: search.get_next_step_id(),
        action: Action::Read(action::Read {
            client,
            message_count: 0,
        }),
        ..steps[index]
    };
    Ok(search.try_change(|plan| restate_edit(plan, edit))?
        || search.try_change(|plan| plan.steps[index] = read.clone())?
        || search.try_change(|plan| {
            restate_edit(plan, edit);
            plan.steps.insert(index, read);
        })?)
}
