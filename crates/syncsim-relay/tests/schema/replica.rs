//! A CRDT for any schema, with one defect at a time. An item is the replay of its operations in the
//! order of their timestamps.

use std::borrow::Cow;
use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use syncsim::model::parse_schema;
use syncsim::model::schema::{Change, Edit, Element, Item, SchemaModel, Value, resolve_parent};
use syncsim::{Contract, EngineResult, ItemId, OptionalEditKind};
use syncsim_relay::{Replica, ReplicaId};

use crate::sequence::{PositionId, Sequence};

pub const NO_DEFECT: u8 = 0;
/// No defect either: an element follows the neighbor after which it was put, wherever that is.
pub const FOLLOWS_NEIGHBORS: u8 = 1;
/// Text is attached to the right of its position, so that concurrent runs interleave.
pub const INTERLEAVES_TEXT: u8 = 2;
/// A move deletes the element that its author saw and inserts a copy.
pub const MOVE_DUPLICATES: u8 = 3;
pub const IGNORES_MOVES: u8 = 4;
/// Indexes are applied as they are, also after concurrent edits.
pub const KEEPS_INDEXES: u8 = 5;
/// An increment of an element's counter writes the sum that its author saw.
pub const INCREMENT_OVERWRITES: u8 = 6;
/// A write to an element undoes its concurrent deletion, in every list.
pub const WRITE_RESURRECTS: u8 = 7;
pub const KEEPS_TOMBSTONES: u8 = 8;
/// The new value of a register is shown only after another operation on its item.
pub const SHOWS_WRITES_LATE: u8 = 9;
/// A move also resets the element's register to the value that its author saw.
pub const MOVE_OVERWRITES: u8 = 10;
/// After two concurrent creations of one ID, every later update of the item is ignored.
pub const FREEZES_AFTER_CONCURRENT_CREATIONS: u8 = 11;
/// A move is ignored if another replica has moved its element before.
pub const KEEPS_FIRST_MOVER: u8 = 12;
/// A move goes to index 0 if another replica has moved its left neighbor before.
pub const LOSES_MOVED_NEIGHBORS: u8 = 13;
/// A reference is stored as empty if the parent has ever been deleted.
pub const REFUSES_RECREATED_PARENTS: u8 = 14;
/// A move is shown only after another operation on its item.
pub const SHOWS_MOVES_LATE: u8 = 15;

thread_local! {
    /// The variant of every `Document` of this thread. As a const parameter, it would compile the
    /// simulator once for each variant.
    pub static VARIANT: Cell<u8> = const { Cell::new(NO_DEFECT) };
}

type OperationId = (u64, u64);

#[derive(Clone, Serialize, Deserialize)]
struct Operation {
    edit: Edit,
    /// The previous operations on the item. This one waits for them.
    dependencies: BTreeSet<OperationId>,
    /// The position before an insertion or a move, or the positions of deleted text.
    positions: Vec<PositionId>,
    /// The element that its author saw before an insertion or a move, and the one that it changed.
    left_element: Option<u32>,
    seen_element: Option<Element>,
}

#[derive(Default)]
struct ItemState {
    exists: bool,
    /// Its registers, sets, counters and parent.
    item: Option<Item>,
    texts: BTreeMap<String, Sequence<char>>,
    lists: BTreeMap<String, Sequence<Element>>,
    applied: BTreeSet<OperationId>,
    has_concurrent_creations: bool,
    /// The author of the latest applied move of each element.
    movers: BTreeMap<u32, u64>,
}

pub struct Document {
    id: ReplicaId,
    timestamp: u64,
    operations: BTreeMap<ItemId, BTreeMap<OperationId, Operation>>,
    states: BTreeMap<ItemId, ItemState>,
}

impl Document {
    fn get_state(&mut self, id: ItemId) -> &ItemState {
        self.states.entry(id).or_insert_with(|| {
            let mut state = ItemState::default();
            let operations = self.operations.get(&id).into_iter().flatten();
            let last_id = operations.clone().next_back().map(|entry| *entry.0);
            for (&id, operation) in operations {
                let is_hidden = Some(id) == last_id
                    && matches!(
                        (VARIANT.get(), &operation.edit.change),
                        (SHOWS_WRITES_LATE, Change::Set { .. })
                            | (SHOWS_MOVES_LATE, Change::MoveElement { .. })
                    );
                if operation.dependencies.is_subset(&state.applied) {
                    state.applied.insert(id);
                    if !is_hidden {
                        Self::apply_operation(&mut state, id, operation);
                    }
                }
            }
            state
        })
    }

    fn apply_operation(state: &mut ItemState, id: OperationId, operation: &Operation) {
        let edit = &operation.edit;
        match &edit.change {
            Change::Create { .. } if VARIANT.get() == KEEPS_TOMBSTONES && state.item.is_some() => {}
            Change::Create { .. } => {
                state.has_concurrent_creations = state.exists;
                state.item = edit.apply_to(None);
                state.exists = true;
                state.texts.clear();
                state.lists.clear();
            }
            Change::Delete {} => state.exists = false,
            _ if VARIANT.get() == FREEZES_AFTER_CONCURRENT_CREATIONS
                && state.has_concurrent_creations => {}
            Change::InsertText { text, .. } => {
                let sequence = state.texts.entry(edit.field.clone()).or_default();
                let mut anchor = operation.positions.first().copied();
                if VARIANT.get() == INTERLEAVES_TEXT {
                    let before = sequence
                        .0
                        .iter()
                        .take_while(|entry| Some(entry.0) != anchor);
                    anchor = before.last().map(|entry| entry.0);
                }
                for (offset, character) in text.chars().enumerate() {
                    sequence.insert_after(anchor, (id.0, id.1, offset), character);
                    anchor = Some((id.0, id.1, offset));
                }
            }
            Change::DeleteText { .. } => {
                let sequence = state.texts.entry(edit.field.clone()).or_default();
                let positions = BTreeSet::from_iter(&operation.positions);
                sequence.remove_where(|position, _| positions.contains(&position));
            }
            _ if operation.seen_element.is_some() => {
                let list = state.lists.entry(edit.field.clone()).or_default();
                let mut operation = Cow::Borrowed(operation);
                if let Change::MoveElement { element, .. } = edit.change {
                    let has_other_mover =
                        |element| (state.movers.get(&element)).is_some_and(|&mover| mover != id.1);
                    if VARIANT.get() == KEEPS_FIRST_MOVER && has_other_mover(element) {
                        return;
                    }
                    if VARIANT.get() == LOSES_MOVED_NEIGHBORS
                        && operation.left_element.is_some_and(has_other_mover)
                    {
                        operation.to_mut().positions.clear();
                    }
                    state.movers.insert(element, id.1);
                }
                Self::change_list(list, (id.0, id.1, 0), &operation);
            }
            _ => state.item = edit.apply_to(state.item.take()),
        }
        let is_update = !edit.field.is_empty() && state.item.is_some();
        state.exists |= is_update && edit.collection == "folder";
    }

    fn change_list(list: &mut Sequence<Element>, id: PositionId, operation: &Operation) {
        let seen = operation.seen_element.clone().unwrap_or_default();
        let is_target = |_, element: &Element| element.id == seen.id;
        let mut anchor = operation.positions.first().copied();
        if let (FOLLOWS_NEIGHBORS, Some(left)) = (VARIANT.get(), operation.left_element) {
            let neighbor = list.list_visible().find(|entry| entry.1.id == left);
            anchor = neighbor
                .map(|entry| entry.0)
                .or(list.0.last().map(|entry| entry.0));
        }
        let mut elements = list.0.iter_mut().filter_map(|entry| entry.1.as_mut());
        let target = elements.find(|element| element.id == seen.id);
        let may_resurrect = VARIANT.get() == WRITE_RESURRECTS || operation.edit.field == "cards";
        match (&operation.edit.change, target) {
            (&Change::InsertElement { index, .. }, _) => {
                if VARIANT.get() == KEEPS_INDEXES {
                    anchor = list.list_visible().take(index).last().map(|entry| entry.0);
                }
                list.insert_after(anchor, id, seen);
            }
            (Change::DeleteElement { .. }, _) => _ = list.remove_where(is_target),
            (Change::MoveElement { .. }, _) if VARIANT.get() == IGNORES_MOVES => {
                list.0.push((id, None))
            }
            (Change::MoveElement { .. }, _) if VARIANT.get() == MOVE_DUPLICATES => {
                let old_position = operation
                    .positions
                    .last()
                    .copied()
                    .filter(|_| operation.positions.len() > 1);
                let element = list.remove_where(|position, element| {
                    old_position.map_or(element.id == seen.id, |old| old == position)
                });
                list.insert_after(anchor, id, element.unwrap_or(seen));
            }
            (Change::MoveElement { .. }, _) => {
                let element = list.remove_where(is_target);
                let is_deleted = element.is_none() && !may_resurrect;
                let element = element
                    .filter(|_| VARIANT.get() != MOVE_OVERWRITES)
                    .unwrap_or(seen);
                // Later operations may refer to the position, even if it stays empty.
                list.insert_after(anchor, id, element);
                list.remove_where(|position, _| is_deleted && position == id);
            }
            (Change::SetElement { value, .. }, Some(element)) => element.value = value.clone(),
            (Change::SetElement { value, .. }, None) if may_resurrect => {
                list.insert_after(
                    None,
                    id,
                    Element {
                        value: value.clone(),
                        ..seen
                    },
                );
            }
            (Change::IncrementElement { amount, .. }, Some(element))
                if VARIANT.get() == INCREMENT_OVERWRITES =>
            {
                element.counter = seen.counter + amount;
            }
            (Change::IncrementElement { amount, .. }, Some(element)) => element.counter += amount,
            _ => {}
        }
    }

    fn create_operation(&mut self, edit: &Edit) -> Operation {
        let state = self.get_state(edit.item);
        let text = state
            .texts
            .get(&edit.field)
            .into_iter()
            .flat_map(Sequence::list_visible);
        let mut text = text.map(|entry| entry.0);
        let mut list = Vec::from_iter(
            state
                .lists
                .get(&edit.field)
                .into_iter()
                .flat_map(Sequence::list_visible),
        );
        let mut operation = Operation {
            edit: edit.clone(),
            dependencies: state.applied.clone(),
            positions: Vec::new(),
            left_element: None,
            seen_element: None,
        };
        let mut left = None;
        let mut old_position = None;
        match edit.change.clone() {
            Change::InsertText { offset, .. } if VARIANT.get() == INTERLEAVES_TEXT => {
                operation.positions.extend(text.nth(offset.chars));
            }
            Change::InsertText { offset, .. } => {
                operation.positions.extend(text.take(offset.chars).last())
            }
            Change::DeleteText { start, end } => operation
                .positions
                .extend(text.take(end.chars).skip(start.chars)),
            Change::InsertElement {
                index,
                element,
                value,
            } => {
                left = list[..index].last();
                operation.seen_element = Some(Element {
                    id: element,
                    value,
                    counter: 0,
                });
            }
            Change::MoveElement {
                index, new_index, ..
            } => {
                let (position, element) = list.remove(index);
                old_position = Some(position);
                operation.seen_element = Some(element.clone());
                left = list[..new_index].last();
            }
            Change::DeleteElement { index, .. }
            | Change::SetElement { index, .. }
            | Change::IncrementElement { index, .. } => {
                operation.seen_element = Some(list[index].1.clone());
            }
            _ => {}
        }
        if let Some(&(position, element)) = left {
            operation
                .positions
                .extend([position].into_iter().chain(old_position));
            operation.left_element = Some(element.id);
        }
        operation
    }

    fn has_deletion(&self, id: ItemId) -> bool {
        (self.operations[&id].values()).any(|operation| operation.edit.change == Change::Delete {})
    }

    fn get_stored_parent(&mut self, id: ItemId) -> Option<ItemId> {
        let state = self.get_state(id);
        let item = state.item.as_ref().filter(|_| state.exists)?;
        item.get_number("parent")
            .map(|parent| ItemId(parent as u32))
    }
}

impl Replica for Document {
    type Model = SchemaModel;

    fn get_contract() -> Contract {
        let schema = parse_schema("schema.toml", include_str!("schema.toml")).unwrap();
        let mut contract = Contract::from_schema(schema);
        (contract.edit_kinds).extend(OptionalEditKind::NOTEBOOK_KINDS.map(Into::into));
        contract.forbids_interleaving = true;
        contract
    }

    fn create(id: ReplicaId) -> EngineResult<Self> {
        Ok(Self {
            id,
            timestamp: 0,
            operations: BTreeMap::new(),
            states: BTreeMap::new(),
        })
    }

    fn apply_edit(&mut self, edit: &Edit) -> EngineResult<Vec<u8>> {
        let mut operation = self.create_operation(edit);
        if let (REFUSES_RECREATED_PARENTS, Change::SetParent { parent }) =
            (VARIANT.get(), &mut operation.edit.change)
            && parent.is_some_and(|parent| self.has_deletion(parent))
        {
            *parent = None;
        }
        let update = postcard::to_allocvec(&vec![((self.timestamp + 1, self.id.0), operation)])?;
        self.apply_update(&update)?;
        Ok(update)
    }

    fn apply_update(&mut self, update: &[u8]) -> EngineResult<()> {
        for (id, operation) in postcard::from_bytes::<Vec<(OperationId, Operation)>>(update)? {
            self.timestamp = self.timestamp.max(id.0);
            self.states.remove(&operation.edit.item);
            (self.operations.entry(operation.edit.item).or_default()).insert(id, operation);
        }
        Ok(())
    }

    fn list_items(&mut self) -> EngineResult<Vec<ItemId>> {
        let mut ids: Vec<_> = self.operations.keys().copied().collect();
        ids.retain(|&id| self.get_state(id).exists);
        Ok(ids)
    }

    fn read_item(&mut self, id: ItemId) -> EngineResult<Option<Item>> {
        let parent = resolve_parent(id, |id| self.get_stored_parent(id));
        let state = self.get_state(id);
        let Some(mut item) = state.item.clone().filter(|_| state.exists) else {
            return Ok(None);
        };
        item.set_field("parent", parent.into());
        for (field, text) in &state.texts {
            item.set_field(
                field,
                Value::String(text.list_visible().map(|entry| entry.1).collect()),
            );
        }
        for (field, list) in &state.lists {
            item.set_field(
                field,
                Value::List(list.list_visible().map(|entry| entry.1.clone()).collect()),
            );
        }
        Ok(Some(item))
    }

    fn save_snapshot(&mut self) -> EngineResult<Vec<u8>> {
        let operations: Vec<_> = self.operations.values().flatten().collect();
        Ok(postcard::to_allocvec(&operations)?)
    }
}
