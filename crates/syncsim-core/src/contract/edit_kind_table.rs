//! What the generator, the shrinker and the reports know about each edit kind.

use crate::contract::schema::SchemaEditKind;
use crate::contract::{EditKind, OptionalEditKind};

/// What an edit kind does to the set of items.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ItemEffect {
    /// Adds an item.
    Create,
    /// Changes an existing item.
    Update,
    /// Removes an item.
    Delete,
}

/// What the `size_bytes` of an edit measures.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SizeMeaning {
    /// Nothing.
    Ignored,
    /// The content that it writes.
    InsertedBytes,
    /// The content that it removes.
    DeletedBytes,
}

/// The properties of an [`EditKind`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[non_exhaustive]
pub struct EditKindProperties<'a> {
    /// The name in contracts, scenarios and plans.
    pub name: &'a str,
    /// The collection of its item, for an edit kind of a schema.
    pub collection: Option<&'a str>,
    /// The field that it changes, if that is always the same one.
    pub field: Option<&'a str>,
    /// What it does to the set of items.
    pub effect: ItemEffect,
    /// What its `size_bytes` measures.
    pub size: SizeMeaning,
    /// What its author does. `{item}` is a created item, and `{encoding}` is empty or ` non-ASCII`.
    /// `{target}`, `{collection}`, `{field}` and `{name}` are those of the edit.
    pub description: &'a str,
}

const CUSTOM_DESCRIPTION: &str = "applies {name} to {target}";

impl EditKind {
    /// Returns this kind's row of the table of edit kinds.
    #[inline]
    #[rustfmt::skip]
    pub fn get_properties(&self) -> EditKindProperties<'_> {
        use ItemEffect::{Create, Delete, Update};
        use SizeMeaning::{DeletedBytes, Ignored, InsertedBytes};
        let (name, field, effect, size, description) = match self {
            Self::CreateNote => ("create_note", None, Create, Ignored, "creates a note ({item})"),
            Self::DeleteNote => ("delete_note", None, Delete, Ignored, "deletes {target}"),
            Self::MoveNote => ("move_note", Some("parent"), Update, Ignored, "moves {target}"),
            Self::SetTitle => ("set_title", Some("title"), Update, Ignored, "sets a{encoding} title on {target}"),
            Self::SetTag => ("set_tag", Some("tags"), Update, Ignored, "changes a tag of {target}"),
            Self::IncrementCounter => ("increment_counter", Some("counter"), Update, Ignored, "increments the counter of {target}"),
            Self::InsertText => ("insert_text", Some("body"), Update, InsertedBytes, "inserts{encoding} text into {target}"),
            Self::DeleteText => ("delete_text", Some("body"), Update, DeletedBytes, "deletes text from {target}"),
            Self::InsertRow => ("insert_row", None, Create, InsertedBytes, "inserts a row ({item})"),
            Self::UpdateRow => ("update_row", Some("columns"), Update, InsertedBytes, "updates {target}"),
            Self::DeleteRow => ("delete_row", None, Delete, Ignored, "deletes {target}"),
            Self::Custom(name) => match SchemaEditKind::from_edit_kind(self) {
                Some(kind) => return kind.get_properties(name),
                None if OptionalEditKind::from_edit_kind(self).is_some() => (name.as_str(), None, Update, Ignored, CUSTOM_DESCRIPTION),
                None => (name.as_str(), None, Update, InsertedBytes, CUSTOM_DESCRIPTION),
            },
        };
        EditKindProperties { name, collection: None, field, effect, size, description }
    }
}

/// Returns the effect of an edit of `kind`.
#[inline]
pub fn get_item_effect(kind: &EditKind) -> ItemEffect {
    kind.get_properties().effect
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::model::notebook::Note;
    use crate::model::rows::Row;

    #[test]
    fn names_are_those_of_serde_and_fields_are_those_of_the_items() {
        let note = serde_json::to_value(Note::default()).unwrap();
        let row = serde_json::to_value(Row::default()).unwrap();
        for (kinds, item) in [
            (&EditKind::NOTEBOOK_KINDS[..], note),
            (&EditKind::ROW_KINDS, row),
        ] {
            for kind in kinds {
                let properties = kind.get_properties();
                assert_eq!(serde_json::to_value(kind).unwrap(), properties.name);
                let has_field = properties
                    .field
                    .is_some_and(|field| item.get(field).is_some());
                assert_eq!(has_field, properties.effect == ItemEffect::Update, "{kind}");
            }
        }
    }
}
