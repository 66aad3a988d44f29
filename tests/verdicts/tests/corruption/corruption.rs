//! The corruptions of one edit, as functions of an item that a correct engine returns.

use syncsim::ItemId;
use syncsim::model::schema::{Change, Edit, Element, Item, Value};

use crate::history::ObservedEdit;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum CorruptionKind {
    /// No replica ever shows the edit.
    Drop,
    /// All replicas undo the edit at the barrier.
    Revert,
    /// All replicas apply the edit again at the barrier.
    Repeat,
    /// At the barrier, all replicas move the edit's content, or copy it to another item.
    Misplace,
    /// The `read` steps of its author lack the edit. The final state is right.
    Hide,
    /// The clients with a query undo the edit at the barrier, before they apply that query.
    RevertOnSubscribers,
}

impl CorruptionKind {
    pub const ALL: [Self; 6] = [
        Self::Drop,
        Self::Revert,
        Self::Repeat,
        Self::Misplace,
        Self::Hide,
        Self::RevertOnSubscribers,
    ];
}

#[derive(Clone, Debug)]
pub struct Corruption {
    pub kind: CorruptionKind,
    pub target: ObservedEdit,
    /// The item that is changed. It differs from the edit's item only for a copy.
    pub item: ItemId,
}

/// Returns true if `change` has an offset or an index.
pub fn has_position(change: &Change) -> bool {
    matches!(
        change,
        Change::InsertText { .. } | Change::DeleteText { .. }
    ) || find_element(change).is_some()
}

pub fn find_element(change: &Change) -> Option<u32> {
    match *change {
        Change::InsertElement { element, .. }
        | Change::DeleteElement { element, .. }
        | Change::MoveElement { element, .. }
        | Change::SetElement { element, .. }
        | Change::IncrementElement { element, .. } => Some(element),
        _ => None,
    }
}

/// Returns the elements between which `edit` inserts or moves its element in `seen_item`.
pub fn list_neighbors<'a>(edit: &Edit, seen_item: Option<&'a Item>) -> Vec<&'a Element> {
    let (
        Change::MoveElement {
            element, new_index, ..
        }
        | Change::InsertElement {
            element,
            index: new_index,
            ..
        },
        Some(item),
    ) = (&edit.change, seen_item)
    else {
        return Vec::new();
    };
    let others = (item.get_list(&edit.field).iter()).filter(|other| other.id != *element);
    others
        .take(new_index + 1)
        .skip(new_index.saturating_sub(1))
        .collect()
}

/// Returns true if the base-4 digit of `amount` in `sum` is not 0.
fn has_increment(sum: u64, amount: u64) -> bool {
    !(sum / amount).is_multiple_of(4)
}

fn list_atoms(text: &str) -> Vec<&str> {
    text.split_inclusive(' ').collect()
}

/// Inserts `seen[index]` after the nearest of its predecessors that `values` has.
fn reinsert_value<T: Clone>(
    values: &mut Vec<T>,
    seen: &[T],
    index: usize,
    is_same: fn(&T, &T) -> bool,
) {
    let mut predecessors = seen[..index].iter().rev();
    let position =
        predecessors.find_map(|other| values.iter().position(|value| is_same(value, other)));
    values.insert(
        position.map_or(0, |position| position + 1),
        seen[index].clone(),
    );
}

impl Corruption {
    pub fn corrupt_item(&self, item: Option<Item>) -> Option<Item> {
        let edit = &self.target.edit;
        let field = &edit.field;
        let is_loss = !matches!(self.kind, CorruptionKind::Repeat | CorruptionKind::Misplace);
        if !is_loss && !has_position(&edit.change) {
            return edit.apply_to(item);
        }
        let seen_item = self.target.seen_item.as_ref();
        let mut item = match edit.change {
            Change::Create { .. } => return None,
            Change::Delete {} => return item.or(seen_item.cloned()),
            _ => item?,
        };
        let Some(seen_item) = seen_item else {
            panic!("the author has not read the item of {:?}", self.target);
        };
        let value = match &edit.change {
            Change::AddToSet { .. }
            | Change::RemoveFromSet { .. }
            | Change::Set { .. }
            | Change::SetParent { .. }
                if edit.apply_to(Some(item.clone())).as_ref() != Some(&item) =>
            {
                return Some(item);
            }
            Change::AddToSet { value } | Change::RemoveFromSet { value } => {
                let others = item.get_set(field).iter().filter(|other| *other != value);
                let seen_value = seen_item
                    .get_set(field)
                    .iter()
                    .find(|other| *other == value);
                Value::Set(others.chain(seen_value).cloned().collect())
            }
            &Change::Increment { amount } => match item.get_number(field) {
                Some(sum) if has_increment(sum, amount) => Value::Number(sum - amount),
                _ => return Some(item),
            },
            Change::Set { .. } | Change::SetParent { .. } => seen_item
                .get_fields()
                .get(field)
                .cloned()
                .unwrap_or(Value::Null),
            Change::InsertText { .. } | Change::DeleteText { .. } => Value::String(
                self.corrupt_text(item.get_string(field), seen_item.get_string(field)),
            ),
            _ => Value::List(
                self.corrupt_list(item.get_list(field).to_vec(), seen_item.get_list(field)),
            ),
        };
        item.set_field(field, value);
        Some(item)
    }

    fn corrupt_text(&self, text: &str, seen_text: &str) -> String {
        let mut atoms = list_atoms(text);
        match (&self.target.edit.change, self.kind) {
            (Change::InsertText { offset, text }, kind) => {
                let inserted_atoms = list_atoms(text);
                let find_index = |atom: &&str| atoms.iter().position(|other| other == atom);
                let index = inserted_atoms.first().and_then(find_index);
                let left_index = list_atoms(&seen_text[..offset.bytes])
                    .last()
                    .and_then(find_index);
                match (kind, index, left_index) {
                    (CorruptionKind::Repeat, Some(index), _) => atoms.insert(index, atoms[index]),
                    (CorruptionKind::Misplace, Some(index), Some(left_index)) => {
                        atoms[left_index..=index].rotate_right(1)
                    }
                    (CorruptionKind::Repeat | CorruptionKind::Misplace, ..) => {}
                    _ => atoms.retain(|atom| !inserted_atoms.contains(atom)),
                }
            }
            (_, CorruptionKind::Repeat | CorruptionKind::Misplace) => {}
            (Change::DeleteText { start, end }, _) => {
                let seen_atoms = list_atoms(&seen_text[..end.bytes]);
                for index in list_atoms(&seen_text[..start.bytes]).len()..seen_atoms.len() {
                    if !atoms.contains(&seen_atoms[index]) {
                        reinsert_value(&mut atoms, &seen_atoms, index, PartialEq::eq);
                    }
                }
            }
            (change, _) => unreachable!("{change:?} changes no text"),
        }
        atoms.concat()
    }

    fn corrupt_list(&self, mut list: Vec<Element>, seen_list: &[Element]) -> Vec<Element> {
        let change = &self.target.edit.change;
        let find_index = |id| list.iter().position(|element| Some(element.id) == id);
        let is_same = |first: &Element, second: &Element| first.id == second.id;
        let Some(position) = find_index(find_element(change)) else {
            if let (
                &Change::DeleteElement { index, .. },
                CorruptionKind::Drop
                | CorruptionKind::Revert
                | CorruptionKind::Hide
                | CorruptionKind::RevertOnSubscribers,
            ) = (change, self.kind)
            {
                reinsert_value(&mut list, seen_list, index, is_same);
            }
            return list;
        };
        match (change, self.kind) {
            (Change::InsertElement { .. }, CorruptionKind::Repeat) => {
                list.push(list[position].clone())
            }
            (Change::IncrementElement { amount, .. }, CorruptionKind::Repeat) => {
                list[position].counter += amount
            }
            (Change::SetElement { value, .. }, CorruptionKind::Repeat) => {
                list[position].value = value.clone()
            }
            (
                &Change::InsertElement { index, element, .. }
                | &Change::MoveElement {
                    new_index: index,
                    element,
                    ..
                },
                CorruptionKind::Misplace,
            ) => {
                let predecessors = seen_list
                    .iter()
                    .filter(|other| other.id != element)
                    .take(index);
                let left_position = find_index(predecessors.last().map(|left| left.id));
                if let Some(left_position) = left_position.filter(|&left| left < position) {
                    list[left_position..=position].rotate_right(1);
                }
            }
            (_, CorruptionKind::Repeat | CorruptionKind::Misplace) => {}
            (Change::InsertElement { .. }, _) => _ = list.remove(position),
            (&Change::MoveElement { index, .. }, _) => {
                let mut seen_list = seen_list.to_vec();
                seen_list[index] = list.remove(position);
                reinsert_value(&mut list, &seen_list, index, is_same);
            }
            (Change::SetElement { index, value, .. }, _) if list[position].value == *value => {
                list[position].value = seen_list[*index].value.clone()
            }
            (&Change::IncrementElement { amount, .. }, _)
                if has_increment(list[position].counter, amount) =>
            {
                list[position].counter -= amount
            }
            _ => {}
        }
        list
    }
}
