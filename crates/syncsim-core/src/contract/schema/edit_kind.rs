//! The edit kinds of a schema. Their names, such as `set(card.title)`, say what they do, so a plan
//! can be described and shrunk without its schema.

use super::{Collection, ElementType, FieldType};
use crate::contract::{EditKind, EditKindProperties, ItemEffect, SizeMeaning};

/// What an edit does to an item or to one of its fields.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[non_exhaustive]
pub enum SchemaOperation {
    /// Creates an item.
    Create,
    /// Deletes an item.
    Delete,
    /// Writes a register.
    Set,
    /// Adds a string to a set or removes one.
    ChangeSet,
    /// Adds to a counter.
    Increment,
    /// Inserts text.
    InsertText,
    /// Deletes text.
    DeleteText,
    /// Changes the parent.
    SetParent,
    /// Inserts an element into a list.
    InsertElement,
    /// Deletes an element.
    DeleteElement,
    /// Moves an element within its list.
    MoveElement,
    /// Writes the register of an element.
    SetElement,
    /// Adds to the counter of an element.
    IncrementElement,
    /// Sets or removes a mark on a range of text. Only the rich text model has it.
    MarkText,
    /// Reverts an edit of a text. Only the rich text model has it.
    Undo,
}

/// Each operation with its name, its description and its default weight in a scenario.
#[rustfmt::skip]
const OPERATIONS: [(SchemaOperation, &str, &str, u64); 15] = [
    (SchemaOperation::Create, "create", "creates a {collection} ({item})", 9),
    (SchemaOperation::Delete, "delete", "deletes {target}", 4),
    (SchemaOperation::Set, "set", "sets a{encoding} {field} on {target}", 12),
    (SchemaOperation::ChangeSet, "change_set", "changes the {field} of {target}", 9),
    (SchemaOperation::Increment, "increment", "increments the {field} of {target}", 6),
    (SchemaOperation::InsertText, "insert_text", "inserts{encoding} text into the {field} of {target}", 24),
    (SchemaOperation::DeleteText, "delete_text", "deletes text from the {field} of {target}", 9),
    (SchemaOperation::SetParent, "set_parent", "changes the {field} of {target}", 6),
    (SchemaOperation::InsertElement, "insert_element", "inserts an element into the {field} of {target}", 14),
    (SchemaOperation::DeleteElement, "delete_element", "deletes an element from the {field} of {target}", 5),
    (SchemaOperation::MoveElement, "move_element", "moves an element in the {field} of {target}", 5),
    (SchemaOperation::SetElement, "set_element", "sets an element in the {field} of {target}", 7),
    (SchemaOperation::IncrementElement, "increment_element", "increments an element in the {field} of {target}", 7),
    (SchemaOperation::MarkText, "mark_text", "changes a mark in the {field} of {target}", 30),
    (SchemaOperation::Undo, "undo", "undoes its latest edit of the {field} of {target}", 20),
];

const RICH_TEXT_OPERATIONS: [SchemaOperation; 2] =
    [SchemaOperation::MarkText, SchemaOperation::Undo];

impl SchemaOperation {
    /// Returns the weight of an edit kind for which the scenario states none.
    pub fn get_default_weight(self) -> u64 {
        OPERATIONS[self as usize].3
    }

    /// Returns true if it changes a field of `field_type` in some model.
    pub(crate) fn applies_to(self, field_type: &FieldType) -> bool {
        Self::list_for_type(field_type).contains(&self)
            || (*field_type == FieldType::Text && RICH_TEXT_OPERATIONS.contains(&self))
    }

    /// Returns the operations that change a field of `field_type` in every model.
    pub fn list_for_type(field_type: &FieldType) -> &'static [Self] {
        use SchemaOperation::{DeleteElement, InsertElement, MoveElement};
        match field_type {
            FieldType::Register => &[Self::Set],
            FieldType::Set => &[Self::ChangeSet],
            FieldType::Counter => &[Self::Increment],
            FieldType::Text => &[Self::InsertText, Self::DeleteText],
            FieldType::Reference(_) => &[Self::SetParent],
            FieldType::List(ElementType::Register) => {
                &[InsertElement, DeleteElement, MoveElement, Self::SetElement]
            }
            FieldType::List(ElementType::Counter) => &[
                InsertElement,
                DeleteElement,
                MoveElement,
                Self::IncrementElement,
            ],
        }
    }
}

/// The meaning of an edit kind named `OPERATION(COLLECTION)` or `OPERATION(COLLECTION.FIELD)`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SchemaEditKind<'a> {
    /// What it does.
    pub operation: SchemaOperation,
    /// The collection of its item.
    pub collection: &'a str,
    /// `None` for a creation or a deletion.
    pub field: Option<&'a str>,
}

impl<'a> SchemaEditKind<'a> {
    /// Returns `None` unless the name of `kind` has this form.
    pub fn from_edit_kind(kind: &'a EditKind) -> Option<Self> {
        let EditKind::Custom(name) = kind else {
            return None;
        };
        let (operation_name, path) = name.strip_suffix(')')?.split_once('(')?;
        let row = OPERATIONS.iter().find(|row| row.1 == operation_name)?;
        let field_path = path.split_once('.');
        Some(Self {
            operation: row.0,
            collection: field_path.map_or(path, |(collection, _)| collection),
            field: field_path.map(|(_, field)| field),
        })
    }

    pub(in crate::contract) fn get_properties(self, name: &'a str) -> EditKindProperties<'a> {
        EditKindProperties {
            name,
            collection: Some(self.collection),
            field: self.field,
            effect: match self.operation {
                SchemaOperation::Create => ItemEffect::Create,
                SchemaOperation::Delete => ItemEffect::Delete,
                _ => ItemEffect::Update,
            },
            size: match self.operation {
                SchemaOperation::InsertText => SizeMeaning::InsertedBytes,
                SchemaOperation::DeleteText => SizeMeaning::DeletedBytes,
                _ => SizeMeaning::Ignored,
            },
            description: OPERATIONS[self.operation as usize].2,
        }
    }
}

impl From<SchemaEditKind<'_>> for EditKind {
    fn from(kind: SchemaEditKind<'_>) -> Self {
        let operation = OPERATIONS[kind.operation as usize].1;
        let collection = kind.collection;
        Self::Custom(match kind.field {
            Some(field) => format!("{operation}({collection}.{field})"),
            None => format!("{operation}({collection})"),
        })
    }
}

pub(super) fn list_collection_kinds(
    collection: &Collection,
) -> impl Iterator<Item = SchemaEditKind<'_>> {
    let item_operations = [SchemaOperation::Create, SchemaOperation::Delete];
    let field_operations = collection.fields.iter().flat_map(|field| {
        let operations = SchemaOperation::list_for_type(&field.field_type).iter();
        operations.map(|&operation| (operation, Some(field.name.as_str())))
    });
    (item_operations
        .into_iter()
        .map(|operation| (operation, None)))
    .chain(field_operations)
    .map(|(operation, field)| SchemaEditKind {
        operation,
        collection: &collection.name,
        field,
    })
}

/// Returns the kinds that the rich text model adds to those of `collection`.
pub(super) fn list_rich_text_kinds(
    collection: &Collection,
) -> impl Iterator<Item = SchemaEditKind<'_>> {
    let fields = collection.fields.iter();
    let texts =
        fields.filter(|field| field.field_type == FieldType::Text && collection.allows_rich_text());
    texts.flat_map(|field| {
        RICH_TEXT_OPERATIONS.map(|operation| SchemaEditKind {
            operation,
            collection: &collection.name,
            field: Some(&field.name),
        })
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_operation_is_parsed_from_its_name() {
        for (index, (operation, ..)) in OPERATIONS.into_iter().enumerate() {
            assert_eq!(operation as usize, index);
            let kind = SchemaEditKind {
                operation,
                collection: "card",
                field: (index > 1).then_some("title"),
            };
            assert_eq!(SchemaEditKind::from_edit_kind(&kind.into()), Some(kind));
        }
        let custom_kind = EditKind::Custom("archive(card)".into());
        assert_eq!(SchemaEditKind::from_edit_kind(&custom_kind), None);
    }
}
