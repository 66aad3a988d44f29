//! Checks the parents of a notebook's notes.
//!
//! A parent is a register with two exceptions. A move may be ineffective, or leave its note at the
//! top level, if its parent is absent or if it forms a cycle with any other moves.

use std::collections::{BTreeMap, BTreeSet};

use super::Note;
use super::fields::NoteFields;
use crate::contract::ConflictScope;
use crate::id::{EditId, ItemId};
use crate::model::history::{FailureKind, History, Report};

pub(super) fn check_tree(
    history: &History<NoteFields>,
    state: &BTreeMap<ItemId, Note>,
    report: &mut Report<'_>,
) {
    check_acyclic(history, state, report);
    for (id, item) in history.list_items(report.notebook) {
        let Some(note) = state.get(&id) else {
            continue;
        };
        report.item = id;
        let may_be_ineffective = |parent: &Option<ItemId>| {
            parent.is_some_and(|parent| {
                !state.contains_key(&parent) || may_be_ancestor(history, id, parent)
            })
        };
        // Under a whole-item scope, a move is lost with any version that loses a conflict.
        let is_per_field = report.policy.scope == ConflictScope::PerField;
        let register = &item.fields.parent;
        let resolution = register.resolve(
            report,
            |parent| {
                *parent == note.parent || (note.parent.is_none() && may_be_ineffective(parent))
            },
            |parent| !is_per_field || may_be_ineffective(parent),
        );
        register.report_resolution(resolution, report, "parent", &note.parent, describe_parent);
    }
}

pub(super) fn describe_parent(parent: &Option<ItemId>) -> String {
    parent.map_or("none".into(), |parent| format!("note {}", parent.0))
}

/// Returns true if some combination of moves puts `note` below `ancestor`.
fn may_be_ancestor(history: &History<NoteFields>, ancestor: ItemId, note: ItemId) -> bool {
    let mut visited = BTreeSet::from([note]);
    let mut pending = vec![note];
    while let Some(item) = pending.pop().and_then(|id| history.get_item(id)) {
        for parent in item
            .fields
            .parent
            .list_writes()
            .filter_map(|write| *write.1)
        {
            if parent == ancestor {
                return true;
            }
            if visited.insert(parent) {
                pending.push(parent);
            }
        }
    }
    false
}

fn check_acyclic(
    history: &History<NoteFields>,
    state: &BTreeMap<ItemId, Note>,
    report: &mut Report<'_>,
) {
    let get_parent = |id: ItemId| state.get(&id)?.parent;
    // For each note that has a parent, the note whose walk reached it first.
    let mut walk_origins = BTreeMap::new();
    for &origin in state.keys() {
        let mut id = origin;
        while let Some(parent) = get_parent(id) {
            match walk_origins.insert(id, origin) {
                None => id = parent,
                Some(earlier) if earlier != origin => break,
                Some(_) => {
                    let mut cycle = vec![id];
                    let ancestors = std::iter::successors(Some(parent), |&id| get_parent(id));
                    cycle.extend(ancestors.take_while(|&ancestor| ancestor != id));
                    return report_cycle(history, &cycle, report);
                }
            }
        }
    }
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
    report.add(FailureKind::ParentCycle, &moves, || {
        let path: Vec<String> = cycle.iter().map(|id| id.0.to_string()).collect();
        format!(
            "its parents form the cycle {} -> {}",
            path.join(" -> "),
            path[0]
        )
    });
}
