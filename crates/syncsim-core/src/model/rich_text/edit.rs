//! The edits that an engine with rich text applies.

use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::id::{EditId, ItemId};
use crate::model::schema::edit::Edit;
use crate::model::text_offset::TextOffset;

/// A user's edit. In JSON it is `{KIND: ARGUMENTS}`, like the edits of the other models.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(remote = "Self")]
#[non_exhaustive]
pub enum RichEdit {
    /// An edit that every schema has. Text that is inserted inside a mark's range gets that mark.
    Plain(Edit),
    /// Sets or removes a mark.
    MarkText(MarkText),
    /// Reverts an edit of a text.
    Undo(Undo),
}

/// Sets or removes one mark on the non-empty range `start..end` of a text.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct MarkText {
    /// The collection of `item`.
    pub collection: String,
    /// The item that has the text.
    pub item: ItemId,
    /// The name of the text.
    pub field: String,
    /// The start of the range, inclusive.
    pub start: TextOffset,
    /// The end of the range, exclusive.
    pub end: TextOffset,
    /// One of [`MARK_NAMES`](super::MARK_NAMES).
    pub name: String,
    /// `None` removes the mark.
    pub value: Option<String>,
}

/// Reverts the latest edit of its process in the notebook that is neither an undo nor undone.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Undo {
    /// The collection of `item`.
    pub collection: String,
    /// The item of `undone_edit`.
    pub item: ItemId,
    /// The text that `undone_edit` changed.
    pub field: String,
    /// An insertion, a deletion or a mark.
    pub undone_edit: EditId,
}

/// [`RichEdit`] in a format that describes itself.
#[derive(Serialize, Deserialize)]
#[serde(remote = "RichEdit", rename_all = "snake_case")]
enum JsonEdit {
    MarkText(MarkText),
    Undo(Undo),
    #[serde(untagged)]
    Plain(Edit),
}

impl RichEdit {
    /// Returns the collection, the item and the field. The field is empty for a creation or a deletion.
    pub fn get_target(&self) -> (&str, ItemId, &str) {
        match self {
            Self::Plain(edit) => (&edit.collection, edit.item, &edit.field),
            Self::MarkText(edit) => (&edit.collection, edit.item, &edit.field),
            Self::Undo(edit) => (&edit.collection, edit.item, &edit.field),
        }
    }
}

impl Serialize for RichEdit {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        if serializer.is_human_readable() {
            JsonEdit::serialize(self, serializer)
        } else {
            Self::serialize(self, serializer)
        }
    }
}

impl<'de> Deserialize<'de> for RichEdit {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        if deserializer.is_human_readable() {
            JsonEdit::deserialize(deserializer)
        } else {
            Self::deserialize(deserializer)
        }
    }
}
