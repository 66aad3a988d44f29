//! The final state of a client with a query, as docs/reference/subscriptions.md defines it.

use syncsim_core::id::ItemId;
use syncsim_core::model::schema::{Change, FieldType, Item, Value};

use crate::exhaustive::history::*;

/// `agreed` is the state of the clients that subscribe to everything.
pub fn allows_subset(
    history: &History,
    prefixes: &[String],
    agreed: &State,
    subset: &State,
) -> bool {
    let matching_ids = agreed.iter().filter(|(_, item)| has_prefix(item, prefixes));
    if !matching_ids.map(|(id, _)| id).eq(subset.keys()) {
        return false;
    }
    if !matches!(history.field.field_type, FieldType::Reference(_)) {
        return subset.iter().all(|(id, item)| agreed[id] == *item);
    }
    subset.iter().all(|(&id, item)| {
        let mut ancestors = std::iter::successors(Some(id), |id| find_parent(subset.get(id)?));
        remove_parent(item) == remove_parent(&agreed[&id])
            && ancestors.nth(subset.len() + 1).is_none()
            && match (find_parent(&agreed[&id]), find_parent(item)) {
                (expected, actual) if expected == actual => true,
                (Some(parent), None) => !subset.contains_key(&parent),
                (None, Some(parent)) => {
                    list_moves(history).any(|other| other == (id, parent))
                        && (!agreed.contains_key(&parent)
                            || has_path(history, parent, id, agreed.len() + 3))
                }
                _ => false,
            }
    })
}

fn remove_parent(item: &Item) -> Item {
    let mut item = item.clone();
    item.set_field(FIELD, Value::Null);
    item
}

/// Lists the item and the parent of each move.
fn list_moves(history: &History) -> impl Iterator<Item = (ItemId, ItemId)> {
    history
        .events
        .iter()
        .filter_map(|event| match event.edit.change {
            Change::SetParent { parent } => Some((event.edit.item, parent?)),
            _ => None,
        })
}

/// Returns true if at most `max_length` moves put `id` below `ancestor`.
fn has_path(history: &History, id: ItemId, ancestor: ItemId, max_length: usize) -> bool {
    id == ancestor
        || max_length > 0
            && list_moves(history).any(|(item, parent)| {
                item == id && has_path(history, parent, ancestor, max_length - 1)
            })
}
