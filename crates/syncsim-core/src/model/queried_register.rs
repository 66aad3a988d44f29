//! The register to which the queries of the fault `subscription` apply, and its values.

use std::rc::Rc;

use super::operation::Operation;
use super::schema::edit::Change;
use crate::contract::PreviousVersion;
use crate::contract::schema::{Collection, Field, FieldType};
use crate::engine::Query;
use crate::plan::action::VALUE_PREFIXES;
use crate::random::RandomKey;

#[derive(Clone)]
pub(crate) struct QueriedRegister {
    collection: Rc<Collection>,
    field_index: usize,
}

impl QueriedRegister {
    /// Returns the first register of `collections` that every version has.
    pub(super) fn find(
        collections: &[Rc<Collection>],
        previous_versions: &[PreviousVersion],
    ) -> Option<Self> {
        collections.iter().find_map(|collection| {
            let is_queryable = |field: &Field| {
                // The name of a built-in model's field has no collection.
                let names = [Some(collection.name.as_str()), None];
                field.field_type == FieldType::Register
                    && !previous_versions.iter().any(|version| {
                        names
                            .iter()
                            .any(|&name| version.lacks_field(name, &field.name))
                    })
            };
            Some(Self {
                field_index: collection.fields.iter().position(is_queryable)?,
                collection: collection.clone(),
            })
        })
    }

    pub(crate) fn create_query(&self, prefixes: &[String]) -> Query {
        Query {
            collection: self.collection.name.clone(),
            field: self.get_field().name.clone(),
            prefixes: prefixes.to_vec(),
        }
    }

    pub(super) fn get_field(&self) -> &Field {
        &self.collection.fields[self.field_index]
    }

    /// Returns true if it is `field`, which is borrowed from a collection of the same model.
    pub(super) fn is_field(&self, field: &Field) -> bool {
        std::ptr::eq(self.get_field(), field)
    }

    /// Returns the value that `operation` gives the register, if it writes that.
    pub(super) fn find_written_value<'a>(&self, operation: &'a Operation) -> Option<&'a str> {
        if !Rc::ptr_eq(&self.collection, &operation.collection) {
            return None;
        }
        match operation.find_plain_change()? {
            Change::Create { values } => Some(
                values
                    .get(&self.get_field().name)
                    .map_or("", String::as_str),
            ),
            Change::Set { value } if operation.field_index == Some(self.field_index) => Some(value),
            _ => None,
        }
    }
}

/// Returns the prefix of the value that an edit with `selector` writes. It does not depend on the edit's ID,
/// so the shrinker keeps it when it renumbers the steps.
pub(super) fn select_prefix(selector: u32) -> &'static str {
    // The selectors 0 to 2 yield each prefix once, so the shrinker can reach all. The others are hashed,
    // because their remainders also choose the field.
    let count = VALUE_PREFIXES.len() as u64;
    let index = match u64::from(selector) {
        selector if selector < count => selector,
        selector => RandomKey(selector).derive_named("prefix").draw_below(count),
    };
    VALUE_PREFIXES[index as usize]
}

pub(super) fn remove_prefix(value: &str) -> &str {
    let mut remainders = VALUE_PREFIXES
        .iter()
        .filter_map(|prefix| value.strip_prefix(prefix));
    remainders.next().unwrap_or(value)
}
