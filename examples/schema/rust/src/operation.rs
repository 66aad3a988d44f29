//! Items are the replay of a set of operations, in the order of their keys.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use syncsim::model::schema::{Change, Edit, ElementId, Item};
use syncsim::{EditId, ItemId, NotebookId};

/// The timestamp is above that of every operation that the author had.
pub type OperationKey = (NotebookId, u64, EditId);
pub type Operations = BTreeMap<OperationKey, Operation>;

#[derive(Clone, Serialize, Deserialize)]
pub struct Operation {
    edit: Edit,
    /// The element after which an insertion or a move puts its own.
    left: Option<ElementId>,
}

impl Operation {
    /// `item` is the author's version of the item of `edit`.
    pub fn new(edit: Edit, item: Option<&Item>) -> Self {
        let left = match (&edit.change, item) {
            (
                &(Change::InsertElement { element, index, .. }
                | Change::MoveElement {
                    element,
                    new_index: index,
                    ..
                }),
                Some(item),
            ) => list_other_elements(item, &edit.field, element)
                .take(index)
                .last(),
            _ => None,
        };
        Self { edit, left }
    }

    /// Returns the edit with the indexes that it has in `item`, unless its element is deleted.
    fn rebase_edit(&self, item: &Item) -> Option<Edit> {
        let mut edit = self.edit.clone();
        let field = &self.edit.field;
        let find_index = |id| item.get_list(field).iter().position(|other| other.id == id);
        let find_new_index = |id| {
            let others: Vec<_> = list_other_elements(item, field, id).collect();
            let left_index = others.iter().position(|&other| Some(other) == self.left);
            (self.left).map_or(0, |_| left_index.map_or(others.len(), |index| index + 1))
        };
        match &mut edit.change {
            Change::InsertElement { index, element, .. } => *index = find_new_index(*element),
            Change::MoveElement {
                index,
                element,
                new_index,
            } => {
                *index = find_index(*element)?;
                *new_index = find_new_index(*element);
            }
            Change::DeleteElement { index, element }
            | Change::SetElement { index, element, .. } => {
                *index = find_index(*element)?;
            }
            _ => {}
        }
        Some(edit)
    }
}

fn list_other_elements(item: &Item, field: &str, id: ElementId) -> impl Iterator<Item = ElementId> {
    let ids = item.get_list(field).iter().map(|element| element.id);
    ids.filter(move |&other| other != id)
}

pub fn replay_operations(operations: &Operations, notebook: NotebookId) -> BTreeMap<ItemId, Item> {
    let mut items = BTreeMap::new();
    for (_, operation) in operations.iter().filter(|(key, _)| key.0 == notebook) {
        let id = operation.edit.item;
        let edit = items.get(&id).map_or(Some(operation.edit.clone()), |item| {
            operation.rebase_edit(item)
        });
        if let Some(edit) = edit {
            let item = edit.apply_to(items.remove(&id));
            items.extend(item.map(|item| (id, item)));
        }
    }
    items
}
