//! The state and the edits that an engine implements for the notebook model.

use std::collections::BTreeSet;

use serde::{Deserialize, Deserializer, Serialize};

use crate::engine::{EngineResult, InvalidRead};
use crate::id::ItemId;
use crate::model::text_offset::TextOffset;

/// A note as its user sees it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Note {
    /// A register: of concurrent writes, the engine keeps any one within its conflict policy.
    pub title: String,
    /// If the engine stores a list, convert it with [`collect_tags`], which reports a duplicate.
    #[serde(deserialize_with = "deserialize_tags")]
    pub tags: BTreeSet<String>,
    /// The sum of all increments. It stays below 2^53, so a JSON number holds it.
    pub counter: u64,
    /// `None` for a top-level note.
    ///
    /// The parents of the visible notes must not form a cycle. If concurrent moves form one, the
    /// engine either ignores one of them or shows a note of the cycle at the top level;
    /// [`resolve_parent`](super::resolve_parent) does the latter. If the parent is deleted or unknown, the note stays
    /// visible, and this is either that parent or `None`.
    pub parent: Option<ItemId>,
    /// A concurrent insertion may split the text of an edit only after a space, and only unless the
    /// contract has `forbids_interleaving`.
    pub body: String,
}

/// Converts the tags that a user would see into [`Note::tags`].
///
/// # Errors
/// If a tag occurs twice, which `collect` would hide. Returned from a read, it fails `model`.
pub fn collect_tags(
    tags: impl IntoIterator<Item = impl Into<String>>,
) -> EngineResult<BTreeSet<String>> {
    let mut tag_set = BTreeSet::new();
    for tag in tags {
        if let Some(tag) = tag_set.replace(tag.into()) {
            return Err(InvalidRead::DuplicatedTag(tag).into());
        }
    }
    Ok(tag_set)
}

fn deserialize_tags<'de, D: Deserializer<'de>>(
    deserializer: D,
) -> Result<BTreeSet<String>, D::Error> {
    collect_tags(Vec::<String>::deserialize(deserializer)?).map_err(serde::de::Error::custom)
}

/// A user's edit. Its note, tag, parent and offsets refer to the state that the client returned
/// from its reads immediately before, with no event in between.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case", deny_unknown_fields)]
pub enum NoteEdit {
    /// Creates a top-level note with no tags, a counter of 0 and an empty body. Each `note` is
    /// created once, unless the contract has `recreate_item`.
    CreateNote {
        /// The ID of the new note.
        note: ItemId,
        /// Its first title.
        title: String,
    },
    /// Deletes the note, but not its children. It is visible, unless the contract has `delete_absent`.
    DeleteNote {
        /// The note to delete.
        note: ItemId,
    },
    /// `parent` is visible, and is neither the note nor one of its visible descendants on this
    /// client. It may still descend from the note through a deleted note.
    MoveNote {
        /// The note to move.
        note: ItemId,
        /// The new parent, or `None` for the top level.
        parent: Option<ItemId>,
    },
    /// Replaces the title.
    SetTitle {
        /// The note to change.
        note: ItemId,
        /// The new title.
        title: String,
    },
    /// Each `tag` is added once, so a removed tag never returns, unless the contract has `readd_tag`.
    AddTag {
        /// The note to change.
        note: ItemId,
        /// The tag to add.
        tag: String,
    },
    /// Removes a tag.
    RemoveTag {
        /// The note to change.
        note: ItemId,
        /// The tag to remove.
        tag: String,
    },
    /// Adds to the counter.
    IncrementCounter {
        /// The note to change.
        note: ItemId,
        /// The increment.
        amount: u64,
    },
    /// `text` is not empty.
    InsertText {
        /// The note to change.
        note: ItemId,
        /// The position in the author's version of the body.
        offset: TextOffset,
        /// The text to insert.
        text: String,
    },
    /// Deletes the non-empty range `start..end`.
    DeleteText {
        /// The note to change.
        note: ItemId,
        /// The start of the range, inclusive.
        start: TextOffset,
        /// The end of the range, exclusive.
        end: TextOffset,
    },
}

impl NoteEdit {
    /// Returns the note that this edit concerns.
    pub fn get_note_id(&self) -> ItemId {
        match self {
            Self::CreateNote { note, .. }
            | Self::DeleteNote { note }
            | Self::MoveNote { note, .. }
            | Self::SetTitle { note, .. }
            | Self::AddTag { note, .. }
            | Self::RemoveTag { note, .. }
            | Self::IncrementCounter { note, .. }
            | Self::InsertText { note, .. }
            | Self::DeleteText { note, .. } => *note,
        }
    }

    /// Returns the result of this edit on the author's version of its note. `None` is a note that
    /// does not exist.
    ///
    /// # Panics
    /// If an offset is not a character boundary of the body of `before`.
    pub fn apply_to(&self, before: Option<Note>) -> Option<Note> {
        let mut note = match self {
            Self::CreateNote { .. } => Note::default(),
            _ => before?,
        };
        match self {
            Self::DeleteNote { .. } => return None,
            Self::CreateNote { title, .. } | Self::SetTitle { title, .. } => {
                note.title.clone_from(title);
            }
            Self::MoveNote { parent, .. } => note.parent = *parent,
            Self::AddTag { tag, .. } => {
                note.tags.insert(tag.clone());
            }
            Self::RemoveTag { tag, .. } => {
                note.tags.remove(tag);
            }
            Self::IncrementCounter { amount, .. } => {
                note.counter = note.counter.wrapping_add(*amount);
            }
            Self::InsertText { offset, text, .. } => note.body.insert_str(offset.bytes, text),
            Self::DeleteText { start, end, .. } => {
                note.body.replace_range(start.bytes..end.bytes, "");
            }
        }
        Some(note)
    }
}
