//! Checks the parents of a notebook's items.
//!
//! A parent is a register whose writes may be ineffective for the reasons of [`super::moves`].

use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use super::Fields;
use super::moves::Moves;
use crate::contract::schema::{Collection, Field, FieldType};
use crate::id::{EditId, ItemId};
use crate::model::history::{FailureKind, History, Report};
use crate::model::record::Record;

pub(super) fn check_tree<'a, I: Record>(
    history: &'a History<Fields<I>>,
    state: &BTreeMap<ItemId, I>,
    report: &mut Report<'a>,
) {
    if let Some(cycle) = find_cycle(&history.collections, state) {
        report_cycle(history, &cycle, report);
    }
    let moves = Moves::new(history, state, report);
    for (id, item) in history.list_items(report.notebook) {
        let final_item = state
            .get(&id)
            .filter(|_| !report.invalid_items.contains(&id));
        let Some(((field, parent), final_item)) = item.fields.find_parent().zip(final_item) else {
            continue;
        };
        report.item = id;
        report.item_noun = &item.collection.name;
        let actual = final_item.read_parent(field);
        let writes = parent.register.get_writes();
        let explanations = (0..writes.len()).rev().filter(|&index| {
            writes[index].value == actual
                || (actual.is_none() && moves.may_be_ineffective(id, &writes[index], report))
        });
        let order = parent.create_order();
        let resolution = order.resolve_writes(explanations, report, |write| {
            moves.may_be_ignored(id, write, report)
        });
        order.report_resolution(resolution, report, &field.name, &actual, |parent| {
            describe_parent(field, *parent)
        });
    }
}

/// Returns the effective moves of `report.item` that the author of `reader`, who read `seen`, had
/// certainly not seen.
pub(super) fn list_unseen_moves<I: Record>(
    history: &History<Fields<I>>,
    state: &BTreeMap<ItemId, I>,
    reader: EditId,
    seen: &I,
    report: &Report<'_>,
) -> Vec<EditId> {
    let item = history.get_item(report.item);
    let Some((field, parent_history)) = item.and_then(|item| item.fields.find_parent()) else {
        return Vec::new();
    };
    let parent = seen.read_parent(field);
    let writes = parent_history.register.get_writes();
    // A replica that lacks the parent of a move shows none.
    let explanations: Vec<usize> = (0..writes.len())
        .filter(|&index| {
            writes[index].value == parent
                || (parent.is_none() && report.was_executed_before(writes[index].edit, reader))
        })
        .collect();
    let mut unseen_writes = parent_history
        .create_order()
        .list_unseen_writes(&explanations, report);
    if !unseen_writes.is_empty() {
        let moves = Moves::new(history, state, report);
        unseen_writes.retain(|write| !moves.may_be_ignored(report.item, write, report));
    }
    unseen_writes.iter().map(|write| write.edit).collect()
}

pub(super) fn describe_parent(field: &Field, parent: Option<ItemId>) -> String {
    match (&field.field_type, parent) {
        (FieldType::Reference(collection), Some(parent)) => format!("{collection} {}", parent.0),
        _ => "none".into(),
    }
}

/// Returns the items of one cycle, in which each item's parent is the next one.
pub(in crate::model) fn find_cycle<I: Record>(
    collections: &[Rc<Collection>],
    state: &BTreeMap<ItemId, I>,
) -> Option<Vec<ItemId>> {
    let mut references = collections
        .iter()
        .filter_map(|collection| collection.find_reference());
    let first_reference = references.next()?;
    let find_parent = |item: &I| match collections {
        [_] => item.read_parent(first_reference),
        _ => item.find_parent(collections),
    };
    let get_parent = |id: ItemId| find_parent(state.get(&id)?);
    // For each item that has a parent, the item whose walk reached it first.
    let mut walk_origins = BTreeMap::new();
    let children = state.iter().filter(|(_, item)| find_parent(item).is_some());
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

/// In `cycle`, each item's parent is the next one.
fn report_cycle<'a, I: Record>(
    history: &'a History<Fields<I>>,
    cycle: &[ItemId],
    report: &mut Report<'a>,
) {
    let find_move = |(id, parent): (&ItemId, &ItemId)| -> Option<EditId> {
        let (_, history) = history.get_item(*id)?.fields.find_parent()?;
        history.register.find_last_write(&[&Some(*parent)])
    };
    let parents = cycle.iter().cycle().skip(1);
    let moves: Vec<EditId> = cycle.iter().zip(parents).filter_map(find_move).collect();
    history.select_item(cycle[0], report);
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

/// Returns the visible parent of `item` for an engine that stores each parent in a register: the
/// stored parent, or `None` if `item` has the lowest ID in a cycle.
///
/// `get_stored_parent` returns `None` for a top-level, deleted or unknown item.
pub fn resolve_parent(
    item: ItemId,
    mut get_stored_parent: impl FnMut(ItemId) -> Option<ItemId>,
) -> Option<ItemId> {
    let parent = get_stored_parent(item)?;
    let mut visited = BTreeSet::new();
    let mut ancestor = Some(parent);
    while let Some(id) = ancestor.filter(|&id| id >= item && visited.insert(id)) {
        if id == item {
            return None;
        }
        ancestor = get_stored_parent(id);
    }
    Some(parent)
}
