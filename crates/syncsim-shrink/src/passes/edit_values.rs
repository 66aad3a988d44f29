//! Simplifies the values of edits, and makes each edit state what it really does.

use syncsim_core::contract::{EditKind, ItemEffect};
use syncsim_core::id::{ItemId, StepId};
use syncsim_core::plan::{EditIntent, Plan, Step};

use crate::candidate::is_edit;
use crate::reduction::ChunkCounts;
use crate::search::{Search, SearchResult};

/// Only this many of the oldest items are tried as the target of an edit.
const MAX_TARGET_COUNT: usize = 3;

pub(super) fn simplify_edits(search: &mut Search<'_>) -> SearchResult {
    for id in search.list_step_ids(is_edit) {
        resolve_target(search, id)?;
    }
    let simplifications: [fn(&mut EditIntent); 4] = [
        |edit| edit.size_bytes = edit.size_bytes.min(1),
        |edit| edit.non_ascii = false,
        |edit| edit.selector = 0,
        // The built-in models choose among their cases by the selector's lowest bits.
        |edit| edit.selector %= 24,
    ];
    // Most failures need no particular value.
    search.try_change(|plan| {
        for step in &mut plan.steps {
            change_edit(step, |edit| {
                simplifications.iter().for_each(|simplify| simplify(edit))
            });
        }
    })?;
    for simplify_edit in simplifications {
        let is_changed = |edit: &EditIntent| {
            let mut simplified = edit.clone();
            simplify_edit(&mut simplified);
            simplified != *edit
        };
        let ids = search.list_step_ids(|step| step.action.get_edit().is_some_and(is_changed));
        search.remove_elements(ids, ChunkCounts::ALL, |plan, ids| {
            plan.steps
                .iter_mut()
                .filter(|step| ids.contains(&step.id))
                .for_each(|step| change_edit(step, simplify_edit));
        })?;
    }
    Ok(())
}

pub(super) fn change_edit(step: &mut Step, change: impl FnOnce(&mut EditIntent)) {
    if let Some(edit) = step.action.get_edit_mut() {
        change(edit);
    }
}

/// Returns true if `creation` creates items that `kind` can change.
fn creates_target_of(creation: &EditKind, kind: &EditKind) -> bool {
    let creation = creation.get_properties();
    let collection = kind.get_properties().collection;
    creation.effect == ItemEffect::Create
        && (collection.is_none() || collection == creation.collection)
}

/// Returns the items that the steps before `id` create, oldest first.
fn list_earlier_items(plan: &Plan, id: StepId, edit: &EditIntent) -> Vec<ItemId> {
    let is_creation = |other: &EditIntent| {
        other.notebook == edit.notebook && creates_target_of(&other.kind, &edit.kind)
    };
    let earlier_steps = plan.steps.iter().take_while(|step| step.id != id);
    earlier_steps
        .filter(|step| step.action.get_edit().is_some_and(is_creation))
        .map(|step| ItemId(step.id.0))
        .collect()
}

/// An edit whose target is gone falls back to another item or creates one. This states the fallback.
/// It also tries the simplest kind and the oldest target, which makes other creations removable.
fn resolve_target(search: &mut Search<'_>, id: StepId) -> SearchResult {
    let edit = search
        .get_plan()
        .find_step(id)
        .and_then(|step| step.action.get_edit())
        .cloned();
    let creation = search
        .contract
        .edit_kinds
        .iter()
        .find(|kind| {
            edit.as_ref()
                .is_some_and(|edit| creates_target_of(kind, &edit.kind))
        })
        .cloned();
    let (Some(edit), Some(creation)) = (edit, creation) else {
        return Ok(());
    };
    let convert_to_creation =
        |edit: &mut EditIntent| (edit.kind, edit.target) = (creation.clone(), None);
    if edit.kind == creation
        || search.try_step_change(id, |step| change_edit(step, convert_to_creation))?
    {
        return Ok(());
    }
    let items = list_earlier_items(search.get_plan(), id, &edit);
    for item in items.into_iter().take(MAX_TARGET_COUNT) {
        if edit.target == Some(item)
            || search.try_step_change(id, |step| {
                change_edit(step, |edit| edit.target = Some(item))
            })?
        {
            break;
        }
    }
    Ok(())
}
