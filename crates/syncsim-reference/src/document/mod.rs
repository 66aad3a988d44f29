//! The CRDT of one notebook. Operations commute if each arrives once and after those that its
//! author had seen, which the backend's log guarantees.

mod paged_vector;
mod snapshot;
mod text;

use std::collections::{BTreeMap, BTreeSet};

use hashbrown::HashTable;
use serde::{Deserialize, Serialize};
use smol_str::SmolStr;
use syncsim::model::notebook::{Note, NoteEdit, resolve_parent};
use syncsim::{EngineError, EngineResult, ItemId};

use self::paged_vector::PagedVector;
use self::text::{Text, TextStore};
use crate::operation::{AuthorId, Change, Operation, OperationId};

/// Most bodies fit in a buffer of this size.
const BODY_BUFFER_BYTES: usize = 16 << 10;

/// A value that the write with the greatest ID determines.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct Register<T> {
    value: T,
    writer: OperationId,
}

impl<T> Register<T> {
    fn write_value(&mut self, writer: OperationId, value: impl Into<T>) {
        if writer > self.writer {
            (self.value, self.writer) = (value.into(), writer);
        }
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct NoteFields {
    title: Register<SmolStr>,
    parent: Register<Option<ItemId>>,
    is_deleted: Register<bool>,
    /// A tag is added once and removed only by those who saw it, so it needs no ID.
    tags: Vec<SmolStr>,
    counter: u64,
}

#[derive(Clone, Debug)]
struct NoteState {
    id: ItemId,
    body: Text,
    fields: NoteFields,
}

#[derive(Clone, Debug, Default)]
pub struct Document {
    notes: PagedVector<NoteState, 8>,
    /// The index of each note.
    note_indexes: HashTable<(ItemId, u32)>,
    texts: TextStore,
    /// The greatest timestamp of any applied operation.
    timestamp: u32,
}

impl Document {
    /// Translates a local edit into an operation, which is not yet applied.
    pub fn create_operation<'a>(
        &self,
        author: AuthorId,
        edit: &'a NoteEdit,
    ) -> EngineResult<Operation<'a>> {
        let note = edit.get_note_id();
        let get_body = || match self.get_visible_note(note) {
            Some(state) => Ok(state.body),
            None => Err(EngineError::new(format!("{note} is not visible"))),
        };
        let change = match edit {
            NoteEdit::CreateNote { title, .. } => Change::Create { title },
            NoteEdit::DeleteNote { .. } => Change::SetDeleted(true),
            NoteEdit::MoveNote { parent, .. } => Change::SetParent(*parent),
            NoteEdit::SetTitle { title, .. } => Change::SetTitle(title),
            NoteEdit::AddTag { tag, .. } => Change::AddTag(tag),
            NoteEdit::RemoveTag { tag, .. } => Change::RemoveTag(tag),
            NoteEdit::IncrementCounter { amount, .. } => Change::Increment(*amount),
            NoteEdit::InsertText { offset, text, .. } => {
                let anchor = self.texts.find_anchor(get_body()?, offset.bytes);
                Change::InsertText {
                    anchor,
                    text: text.as_bytes(),
                }
            }
            NoteEdit::DeleteText { start, end, .. } => {
                Change::DeleteText(self.texts.find_ranges(get_body()?, start.bytes..end.bytes))
            }
        };
        let id = self.get_next_id(author);
        Ok(Operation { id, note, change })
    }

    pub fn get_timestamp(&self) -> u32 {
        self.timestamp
    }

    pub fn get_next_id(&self, author: AuthorId) -> OperationId {
        let timestamp = self.timestamp + 1;
        OperationId { timestamp, author }
    }

    /// Speeds up the application of operations whose encoding has `encoded_bytes`.
    pub fn prepare_merge(&self, encoded_bytes: usize) {
        // That is about one operation for every 16 spans.
        if encoded_bytes > self.texts.get_span_count() * 4 {
            self.prefetch_notes();
        }
    }

    /// Does nothing to a note that is unknown.
    #[inline(always)]
    pub fn apply_operation(&mut self, operation: &Operation<'_>) {
        let id = operation.id;
        self.timestamp = self.timestamp.max(id.timestamp);
        let index = match (self.find_note(operation.note), &operation.change) {
            (Some(index), _) => index,
            (None, Change::Create { .. }) => self.push_note(NoteState {
                id: operation.note,
                body: Text::default(),
                fields: NoteFields::default(),
            }),
            (None, _) => return,
        };
        let NoteState {
            body, fields: note, ..
        } = &mut self.notes[index];
        match &operation.change {
            Change::Create { title } | Change::SetTitle(title) => {
                note.title.write_value(id, *title);
            }
            Change::SetDeleted(is_deleted) => {
                note.is_deleted.write_value(id, *is_deleted);
                (*body, note.tags) = Default::default();
            }
            _ if note.is_deleted.value => {}
            Change::SetParent(parent) => note.parent.write_value(id, *parent),
            Change::AddTag(tag) => note.tags.push(SmolStr::new(tag)),
            Change::RemoveTag(tag) => note.tags.retain(|other| other != tag),
            Change::Increment(amount) => note.counter = note.counter.wrapping_add(*amount),
            Change::InsertText { anchor, text } => self.texts.insert_text(body, id, *anchor, text),
            Change::DeleteText(ranges) => {
                for &range in ranges {
                    self.texts.delete_range(range);
                }
            }
        }
    }

    pub fn list_notes(&self) -> Vec<ItemId> {
        self.list_visible_notes().map(|note| note.id).collect()
    }

    pub fn read_note(&self, id: ItemId) -> Option<Note> {
        let buffer = &mut Vec::with_capacity(BODY_BUFFER_BYTES);
        Some(self.convert_note(self.get_visible_note(id)?, buffer))
    }

    pub fn read_notes(&self) -> BTreeMap<ItemId, Note> {
        self.prefetch_notes();
        self.texts.prefetch_content();
        let buffer = &mut Vec::with_capacity(BODY_BUFFER_BYTES);
        let mut notes = Vec::from_iter(self.list_visible_notes());
        notes.sort_by_key(|note| note.id);
        let convert_note = |note: &NoteState| (note.id, self.convert_note(note, buffer));
        notes.into_iter().map(convert_note).collect()
    }

    pub fn get_stored_parent(&self, id: ItemId) -> Option<ItemId> {
        self.get_visible_note(id)?.fields.parent.value
    }

    /// Assembles the body in `buffer`. Invalid UTF-8, which only a bug produces, becomes
    /// replacement characters.
    fn convert_note(&self, note: &NoteState, buffer: &mut Vec<u8>) -> Note {
        self.texts.read_text(note.body, buffer, |_| {});
        // `collect` would sort the tags in a temporary vector first.
        let mut tags = BTreeSet::new();
        tags.extend(note.fields.tags.iter().map(|tag| tag.as_str().into()));
        Note {
            title: note.fields.title.value.as_str().into(),
            tags,
            counter: note.fields.counter,
            // Concurrent moves can form a cycle, which every replica breaks at the same note.
            parent: (note.fields.parent.value)
                .and_then(|_| resolve_parent(note.id, |id| self.get_stored_parent(id))),
            body: match simdutf8::basic::from_utf8(buffer) {
                Ok(text) => text.to_owned(),
                Err(_) => String::from_utf8_lossy(buffer).into_owned(),
            },
        }
    }

    fn prefetch_notes(&self) {
        self.texts.prefetch_spans();
        (self.notes).prefetch(|note| note.id.0 ^ note.fields.counter as u32);
    }

    fn list_visible_notes(&self) -> impl Iterator<Item = &NoteState> {
        (self.notes.iter()).filter(|note| !note.fields.is_deleted.value)
    }

    fn get_visible_note(&self, id: ItemId) -> Option<&NoteState> {
        let note = &self.notes[self.find_note(id)?];
        (!note.fields.is_deleted.value).then_some(note)
    }

    #[inline(always)]
    fn find_note(&self, id: ItemId) -> Option<usize> {
        let entry = (self.note_indexes).find(hash_integer(id.0.into()), |entry| entry.0 == id)?;
        Some(entry.1 as usize)
    }

    /// Returns the index of the new note.
    fn push_note(&mut self, note: NoteState) -> usize {
        let hash_entry = |entry: &(ItemId, u32)| hash_integer(entry.0.0.into());
        let entry = (note.id, self.notes.len() as u32);
        (self.note_indexes).insert_unique(hash_entry(&entry), entry, hash_entry);
        self.notes.push(note);
        entry.1 as usize
    }
}

/// The tables use both the high and the low bits of the result.
#[inline(always)]
fn hash_integer(value: u64) -> u64 {
    let product = value.wrapping_mul(0x9e37_79b9_7f4a_7c15);
    product ^ product >> 32
}

#[cfg(test)]
mod tests;
