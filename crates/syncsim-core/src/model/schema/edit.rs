//! The edits that an engine with its own schema applies.

use std::collections::BTreeMap;

use serde::de::Error as _;
use serde::ser::Error as _;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use serde_json::{Map, json};

use super::item::{Element, ElementId, Item, Value};
use crate::id::ItemId;
use crate::model::text_offset::TextOffset;

/// A user's edit. Its item, indexes and offsets refer to the state that the client returned from its
/// reads immediately before, with no event in between.
///
/// In JSON it is `{KIND: ARGUMENTS}`, like the edits of the other models. The arguments are those of
/// the change, with `collection`, `item` and `field`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(remote = "Self", deny_unknown_fields)]
pub struct Edit {
    /// The collection of `item`.
    pub collection: String,
    /// No two items have the same ID, even in different collections.
    pub item: ItemId,
    /// The field that changes. It is empty for a creation or a deletion.
    pub field: String,
    /// What happens to the item or the field.
    pub change: Change,
}

/// What an [`Edit`] does.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case", deny_unknown_fields)]
pub enum Change {
    /// Creates the item. Each ID is created once, unless the contract has `recreate_item`.
    Create {
        /// The value of each register that the author's version has. Every other field is empty.
        values: BTreeMap<String, String>,
    },
    /// Deletes the item, but not its children. It is visible, unless the contract has `delete_absent`.
    Delete {},
    /// Writes a register.
    Set {
        /// The new value.
        value: String,
    },
    /// Adds a string to a set.
    AddToSet {
        /// It is added once, unless the contract has `readd_tag`.
        value: String,
    },
    /// Removes a string from a set.
    RemoveFromSet {
        /// The string to remove.
        value: String,
    },
    /// Adds to a counter.
    Increment {
        /// The increment.
        amount: u64,
    },
    /// Inserts text.
    InsertText {
        /// The position in the author's version of the text.
        offset: TextOffset,
        /// It is not empty.
        text: String,
    },
    /// Deletes the non-empty range `start..end` of a text.
    DeleteText {
        /// The start of the range, inclusive.
        start: TextOffset,
        /// The end of the range, exclusive.
        end: TextOffset,
    },
    /// Writes a reference.
    SetParent {
        /// A visible item that is no visible descendant on this client, or `None` for no parent.
        parent: Option<ItemId>,
    },
    /// Inserts an element into a list.
    InsertElement {
        /// The index that the element gets.
        index: usize,
        /// The ID that reads return for it.
        element: ElementId,
        /// The value of its register. It is empty for a counter, which starts at 0.
        value: String,
    },
    /// Deletes an element.
    DeleteElement {
        /// The element's index.
        index: usize,
        /// The element's ID.
        element: ElementId,
    },
    /// Moves an element within its list.
    MoveElement {
        /// The element's index before the move.
        index: usize,
        /// The element's ID.
        element: ElementId,
        /// The element's index after the move.
        new_index: usize,
    },
    /// Writes the register of an element.
    SetElement {
        /// The element's index.
        index: usize,
        /// The element's ID.
        element: ElementId,
        /// The new value.
        value: String,
    },
    /// Adds to the counter of an element.
    IncrementElement {
        /// The element's index.
        index: usize,
        /// The element's ID.
        element: ElementId,
        /// The increment.
        amount: u64,
    },
}

impl Edit {
    /// Returns the result of this edit on the author's version of its item. `None` is an item that
    /// does not exist.
    ///
    /// # Panics
    /// If an index or an offset does not fit `before`.
    pub fn apply_to(&self, before: Option<Item>) -> Option<Item> {
        let mut item = match &self.change {
            Change::Create { .. } => Item::new(&self.collection),
            _ => before?,
        };
        let field = &self.field;
        let value = match &self.change {
            Change::Delete {} => return None,
            Change::Create { values } => {
                for (field, value) in values {
                    item.set_field(field, Value::String(value.clone()));
                }
                return Some(item);
            }
            Change::Set { value } => Value::String(value.clone()),
            Change::AddToSet { value } | Change::RemoveFromSet { value } => {
                let mut set = item.get_set(field).to_vec();
                set.retain(|other| other != value);
                let is_addition = matches!(self.change, Change::AddToSet { .. });
                set.extend(is_addition.then(|| value.clone()));
                Value::Set(set)
            }
            Change::Increment { amount } => {
                Value::Number(item.get_number(field).unwrap_or(0).wrapping_add(*amount))
            }
            Change::InsertText { offset, text } => {
                let (before, after) = item.get_string(field).split_at(offset.bytes);
                Value::String([before, text, after].concat())
            }
            Change::DeleteText { start, end } => {
                let text = item.get_string(field);
                Value::String([&text[..start.bytes], &text[end.bytes..]].concat())
            }
            Change::SetParent { parent } => Value::from(*parent),
            _ => Value::List(self.change_list(item.get_list(field).to_vec())),
        };
        item.set_field(field, value);
        Some(item)
    }

    fn change_list(&self, mut list: Vec<Element>) -> Vec<Element> {
        match self.change.clone() {
            Change::InsertElement {
                index,
                element: id,
                value,
            } => list.insert(
                index,
                Element {
                    id,
                    value,
                    counter: 0,
                },
            ),
            Change::DeleteElement { index, .. } => _ = list.remove(index),
            Change::MoveElement {
                index, new_index, ..
            } => {
                let element = list.remove(index);
                list.insert(new_index, element);
            }
            Change::SetElement { index, value, .. } => list[index].value = value,
            Change::IncrementElement { index, amount, .. } => {
                list[index].counter = list[index].counter.wrapping_add(amount);
            }
            change => unreachable!("{change:?} changes no list"),
        }
        list
    }
}

/// The JSON of a [`Change`] or an [`Edit`]: one kind with its arguments.
type TaggedArguments = BTreeMap<String, Map<String, serde_json::Value>>;

impl Serialize for Edit {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        if !serializer.is_human_readable() {
            return Self::serialize(self, serializer);
        }
        let mut tagged =
            TaggedArguments::deserialize(json!(self.change)).map_err(S::Error::custom)?;
        for arguments in tagged.values_mut() {
            arguments.insert("collection".into(), json!(self.collection));
            arguments.insert("field".into(), json!(self.field));
            arguments.insert("item".into(), json!(self.item));
            arguments.sort_keys();
        }
        tagged.serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Edit {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        if !deserializer.is_human_readable() {
            return Self::deserialize(deserializer);
        }
        let mut tagged = TaggedArguments::deserialize(deserializer)?;
        let mut fields = Map::new();
        for arguments in tagged.values_mut() {
            let names = ["collection", "field", "item"].into_iter();
            fields.extend(names.filter_map(|name| arguments.remove_entry(name)));
        }
        fields.insert("change".into(), json!(tagged));
        Self::deserialize(serde_json::Value::Object(fields)).map_err(D::Error::custom)
    }
}
