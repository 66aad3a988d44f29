//! Which edits write one unit of conflict, and whether an item shows such a write.

use syncsim::model::schema::{Change, Edit, Item};

use crate::corruption::find_element;

pub fn is_creation(edit: &Edit) -> bool {
    matches!(edit.change, Change::Create { .. })
}

/// Returns true if `item` has the value that `write` gave to what `unit` changes: an item's existence,
/// a register, or a member of a set or a list.
pub fn reflects_write(item: Option<&Item>, write: &Edit, unit: &Edit) -> bool {
    let Some(item) = item else {
        return write.change == Change::Delete {};
    };
    let field = &unit.field;
    let element = item
        .get_list(field)
        .iter()
        .find(|element| Some(element.id) == find_element(&unit.change));
    match (&write.change, &unit.change) {
        (Change::Create { .. }, Change::Create { .. } | Change::Delete {}) => true,
        (Change::Create { values }, Change::Set { .. }) => {
            values.get(field).map_or("", String::as_str) == item.get_string(field)
        }
        (Change::Create { .. }, Change::SetParent { .. }) => item.get_number(field).is_none(),
        (
            Change::InsertElement { value, .. } | Change::SetElement { value, .. },
            Change::SetElement { .. },
        ) => element.is_some_and(|element| element.value == *value),
        (Change::DeleteElement { .. }, _) => element.is_none(),
        (
            Change::Set { .. }
            | Change::SetParent { .. }
            | Change::AddToSet { .. }
            | Change::RemoveFromSet { .. },
            _,
        ) => write.apply_to(Some(item.clone())).as_ref() == Some(item),
        _ => false,
    }
}

/// Returns true if `other` writes what `unit` changes.
pub fn writes_unit(other: &Edit, unit: &Edit) -> bool {
    let find_member = |edit: &Edit| match &edit.change {
        Change::AddToSet { value } | Change::RemoveFromSet { value } => Some(value.clone()),
        change => find_element(change).map(|element| element.to_string()),
    };
    other.item == unit.item
        && (is_creation(other)
            || other.field == unit.field && find_member(other) == find_member(unit))
}
