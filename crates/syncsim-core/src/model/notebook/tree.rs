//! Checks the parents of a notebook's notes.
//!
//! A parent is a register whose writes may be ineffective for the reasons of [`super::moves`].

use std::collections::BTreeMap;

use super::Note;
use super::fields::NoteFields;
use super::moves::{Moves, create_parent_order};
use crate::id::{EditId, ItemId};
use crate::model::history::{FailureKind, History, Report};

pub(super) fn check_tree(
    history: &History<NoteFields>,
    state: &BTreeMap<ItemId, Note>,
    report: &mut Report<'_>,
) {
    if let Some(cycle) = find_cycle(state) {
        report_cycle(history, &cycle, report);
    }
    let moves = Moves::new(history, state, report);
    for (id, item) in history.list_items(report.notebook) {
        let Some(note) = state
            .get(&id)
            .filter(|_| !report.invalid_items.contains(&id))
        else {
            continue;
        };
        report.item = id;
        let writes = item.fields.parent.get_writes();
        let explanations = (0..writes.len()).rev().filter(|&index| {
            writes[index].value == note.parent
                || (note.parent.is_none() && moves.may_be_ineffective(id, &writes[index], report))
        });
        let order = create_parent_order(&item.fields);
        let resolution = order.resolve_writes(explanations, report, |write| {
            moves.may_be_ignored(id, write, report)
        });
        order.report_resolution(resolution, report, "parent", &note.parent, describe_parent);
    }
}

/// Returns the effective moves of `report.item` that the author of `reader`, who read `parent`, had
/// certainly not seen.
pub(super) fn list_unseen_moves(
    history: &History<NoteFields>,
    state: &BTreeMap<ItemId, Note>,
    reader: EditId,
    parent: Option<ItemId>,
    report: &Report<'_>,
) -> Vec<EditId> {
    let Some(item) = history.get_item(report.item) else {
        return Vec::new();
    };
    let writes = item.fields.parent.get_writes();
    // A replica that lacks the parent of a move shows none.
    let explanations: Vec<usize> = (0..writes.len())
        .filter(|&index| {
            writes[index].value == parent
                || (parent.is_none() && report.was_executed_before(writes[index].edit, reader))
        })
        .collect();
    let mut unseen_writes =
        create_parent_order(&item.fields).list_unseen_writes(&explanations, report);
    if !unseen_writes.is_empty() {
        let moves = Moves::new(history, state, report);
        unseen_writes.retain(|write| !moves.may_be_ignored(report.item, write, report));
    }
    unseen_writes.iter().map(|write| write.edit).collect()
}

pub(super) fn describe_parent(parent: &Option<ItemId>) -> String {
    parent.map_or("none".into(), |parent| format!("note {}", parent.0))
}

/// Returns the notes of one cycle, in which each note's parent is the next one.
pub(super) fn find_cycle(state: &BTreeMap<ItemId, Note>) -> Option<Vec<ItemId>> {
    let get_parent = |id: ItemId| state.get(&id)?.parent;
    // For each note that has a parent, the note whose walk reached it first.
    let mut walk_origins = BTreeMap::new();
    let children = state.iter().filter(|(_, note)| note.parent.is_some());
    for (&origin, _) in children {
        let mut id = origin;
        while let Some(parent) = get_parent(id) {
            match walk_origins.insert(id, origin) {
                None => id = parent,
                Some(earlier) if earlier != origin => break,
                Some(_) => {
                    let mut cycle = vec![id];
                    let ancestors = std::iter::successors(Some(parent), |&id| get_parent(id));
                    cycle.extend(ancestors.take_while(|&ancestor| ancestor != id));
                    return Some(cycle);
                }
            }
        }
    }
    None
}

/// In `cycle`, each note's parent is the next one.
fn report_cycle(history: &History<NoteFields>, cycle: &[ItemId], report: &mut Report<'_>) {
    let find_move = |(id, parent): (&ItemId, &ItemId)| -> Option<EditId> {
        history
            .get_item(*id)?
            .fields
            .parent
            .find_last_write(&[&Some(*parent)])
    };
    let parents = cycle.iter().cycle().skip(1);
    let moves: Vec<EditId> = cycle.iter().zip(parents).filter_map(find_move).collect();
    report.item = cycle[0];
    report.add(FailureKind::ParentCycle, &moves, || describe_cycle(cycle));
}

pub(crate) fn describe_cycle(cycle: &[ItemId]) -> String {
    let path: Vec<String> = cycle.iter().map(|id| id.0.to_string()).collect();
    format!(
        "its parents form the cycle {} -> {}",
        path.join(" -> "),
        path[0]
    )
}
