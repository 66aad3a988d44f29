//! The state that an engine with its own schema returns from its reads.

use std::collections::BTreeMap;

use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::id::ItemId;

/// Identifies an element of a list. It is the number of the edit that inserted the element.
pub type ElementId = u32;

/// An item as its user sees it. A field that is left out is empty.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "RawItem")]
pub struct Item {
    collection: String,
    /// No value is empty and each set is sorted, so equal items serialize equally.
    fields: BTreeMap<String, Value>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct RawItem {
    collection: String,
    fields: BTreeMap<String, Value>,
}

impl From<RawItem> for Item {
    fn from(raw: RawItem) -> Self {
        let mut item = Self::new(&raw.collection);
        for (field, value) in raw.fields {
            item.set_field(&field, value);
        }
        item
    }
}

impl Item {
    /// Creates an item whose fields are all empty.
    pub fn new(collection: &str) -> Self {
        Self {
            collection: collection.into(),
            fields: BTreeMap::new(),
        }
    }

    /// Returns the name of the item's collection.
    pub fn get_collection(&self) -> &str {
        &self.collection
    }

    /// Replaces the value of `field`.
    pub fn set_field(&mut self, field: &str, mut value: Value) {
        if let Value::Set(set) = &mut value {
            set.sort_unstable();
        }
        if value.is_empty() {
            self.fields.remove(field);
        } else {
            self.fields.insert(field.into(), value);
        }
    }

    /// Returns the fields that are not empty.
    pub fn get_fields(&self) -> &BTreeMap<String, Value> {
        &self.fields
    }

    /// Returns a register or a text.
    pub fn get_string(&self, field: &str) -> &str {
        match self.fields.get(field) {
            Some(Value::String(text)) => text,
            _ => "",
        }
    }

    /// Returns a counter, or the ID of a parent.
    pub fn get_number(&self, field: &str) -> Option<u64> {
        match self.fields.get(field) {
            Some(&Value::Number(number)) => Some(number),
            _ => None,
        }
    }

    /// Returns a set, ascending.
    pub fn get_set(&self, field: &str) -> &[String] {
        match self.fields.get(field) {
            Some(Value::Set(set)) => set,
            _ => &[],
        }
    }

    /// Returns a list.
    pub fn get_list(&self, field: &str) -> &[Element] {
        match self.fields.get(field) {
            Some(Value::List(list)) => list,
            _ => &[],
        }
    }
}

/// The value of one field. In JSON it is `null`, a string, a number or an array.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub enum Value {
    /// Any empty field, such as a reference without a parent.
    Null,
    /// A register or a text.
    String(String),
    /// A counter, or the ID of a parent.
    Number(u64),
    /// In any order. Do not remove duplicates: a user would see them, so they fail a check.
    Set(Vec<String>),
    /// The elements, in their order.
    List(Vec<Element>),
}

/// [`Value`] in a format that describes itself.
#[derive(Serialize, Deserialize)]
#[serde(remote = "Value", untagged)]
#[serde(
    expecting = "expected null, a string, a natural number, or an array of strings or elements"
)]
enum UntaggedValue {
    Null,
    String(String),
    Number(u64),
    Set(Vec<String>),
    List(Vec<Element>),
}

impl Value {
    fn is_empty(&self) -> bool {
        match self {
            Self::Null => true,
            Self::String(text) => text.is_empty(),
            Self::Number(_) => false,
            Self::Set(set) => set.is_empty(),
            Self::List(list) => list.is_empty(),
        }
    }
}

impl From<Option<ItemId>> for Value {
    fn from(parent: Option<ItemId>) -> Self {
        parent.map_or(Self::Null, |parent| Self::Number(parent.0.into()))
    }
}

impl Serialize for Value {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        if serializer.is_human_readable() {
            UntaggedValue::serialize(self, serializer)
        } else {
            Self::serialize(self, serializer)
        }
    }
}

impl<'de> Deserialize<'de> for Value {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        if deserializer.is_human_readable() {
            UntaggedValue::deserialize(deserializer)
        } else {
            Self::deserialize(deserializer)
        }
    }
}

/// One element of a list.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Element {
    /// The ID from its insertion.
    pub id: ElementId,
    /// Its register, in a list of registers.
    #[serde(default)]
    pub value: String,
    /// Its counter, in a list of counters.
    #[serde(default)]
    pub counter: u64,
}
