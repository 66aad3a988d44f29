//! The part of a notebook that a query selects.

use std::collections::{BTreeMap, BTreeSet};

use super::field::Fields;
use super::field::tree::find_cycle;
use super::history::History;
use super::operation::Operation;
use super::queried_register::QueriedRegister;
use super::record::Record;
use super::schema::edit::Change;
use crate::engine::Query;
use crate::id::ItemId;

type State<I> = BTreeMap<ItemId, I>;

/// Returns the items of `agreed_state` that match `query`.
///
/// A subscriber cannot see everything that decides which parent an item shows. Where two parents are right,
/// the result has the one of `actual_state`.
pub(super) fn select_subset<I: Record>(
    history: &History<Fields<I>>,
    register: &QueriedRegister,
    query: &Query,
    agreed_state: &State<I>,
    actual_state: &State<I>,
) -> State<I> {
    let collections = &history.collections;
    let is_match = |item: &I| {
        item.find_collection(collections)
            .is_none_or(|collection| collection.name != query.collection)
            || query.matches_value(item.read_string(register.get_field()))
    };
    let has_cycle = find_cycle(collections, actual_state).is_some();
    let is_valid_alternative =
        |id, agreed_parent, actual_parent| match (agreed_parent, actual_parent) {
            // The subscriber lacks the parent.
            (Some(parent), None) => !agreed_state.get(&parent).is_some_and(is_match),
            // It cannot tell a deleted parent from one outside its subset, and may see only part of a cycle.
            (None, Some(parent)) => {
                list_written_parents(history, id).any(|other| other == parent)
                    && !has_cycle
                    && (!agreed_state.contains_key(&parent) || may_be_ancestor(history, id, parent))
            }
            _ => false,
        };
    let select_item = |(&id, item): (&ItemId, &I)| {
        let actual_parent = actual_state
            .get(&id)
            .map(|actual| actual.find_parent(collections));
        let alternative = actual_parent
            .filter(|&parent| is_valid_alternative(id, item.find_parent(collections), parent))
            .and_then(|parent| replace_parent(history, id, item, parent));
        (id, alternative.unwrap_or_else(|| item.clone()))
    };
    agreed_state
        .iter()
        .filter(|(_, item)| is_match(item))
        .map(select_item)
        .collect()
}

/// Lists the parents of all moves of `item`.
fn list_written_parents<I: Record>(
    history: &History<Fields<I>>,
    item: ItemId,
) -> impl Iterator<Item = ItemId> {
    let parent = history
        .get_item(item)
        .and_then(|item| item.fields.find_parent());
    let writes = parent
        .into_iter()
        .flat_map(|(_, parent)| parent.register.get_writes());
    writes.filter_map(|write| write.value)
}

/// Returns true if some combination of moves puts `item` below `ancestor`.
fn may_be_ancestor<I: Record>(
    history: &History<Fields<I>>,
    ancestor: ItemId,
    item: ItemId,
) -> bool {
    let mut visited = BTreeSet::new();
    let mut pending = vec![item];
    while let Some(id) = pending.pop() {
        if visited.insert(id) {
            pending.extend(list_written_parents(history, id));
        }
    }
    visited.contains(&ancestor)
}

/// Returns `None` if no edit created the item `id`, or if its collection has no reference.
fn replace_parent<I: Record>(
    history: &History<Fields<I>>,
    id: ItemId,
    item: &I,
    parent: Option<ItemId>,
) -> Option<I> {
    let collection = history.get_item(id)?.collection.clone();
    let reference = collection.find_reference()?;
    let operation = Operation {
        item: id,
        field_index: collection
            .fields
            .iter()
            .position(|field| field == reference),
        collection,
        change: Change::SetParent { parent }.into(),
    };
    I::apply_edit(&I::convert_operation(&operation), Some(item.clone()))
}
