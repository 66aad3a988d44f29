//! The CRDT of one notebook. Operations commute if each arrives once, which the backend's log
//! guarantees.

mod body;
mod note_index;
mod tags;
mod text;
mod waiting;

use std::cell::OnceCell;
use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use smol_str::SmolStr;
use syncsim::model::notebook::{Note, NoteEdit, resolve_parent};
use syncsim::{EngineError, EngineResult, ItemId};

use self::body::Body;
use self::note_index::NoteIndex;
use self::tags::Tags;
use self::waiting::{Dependency, WaitingOperations};
use crate::operation::{AuthorId, Change, Operation, OperationId};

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
struct NoteState {
    body: Body,
    title: Register<SmolStr>,
    parent: Register<Option<ItemId>>,
    is_deleted: Register<bool>,
    tags: Tags,
    counter: u64,
    /// How often the note was created again. That empties it, and older operations no longer apply.
    generation: u32,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Document {
    note_ids: NoteIndex,
    /// In the order of `note_ids`, which is separate so that a search touches little memory.
    notes: Vec<NoteState>,
    /// The greatest timestamp of any applied operation.
    timestamp: u32,
    waiting: WaitingOperations,
    /// The visible notes, ascending, once they have been listed.
    #[serde(skip)]
    visible_ids: OnceCell<Vec<ItemId>>,
}

impl Document {
    /// Translates a local edit into an operation, which is not yet applied.
    pub fn create_operation<'a>(
        &self,
        author: AuthorId,
        edit: &'a NoteEdit,
    ) -> EngineResult<Operation<'a>> {
        let note = edit.get_note_id();
        let get_state = || match self.get_visible_note(note) {
            Some(state) => Ok(state),
            None => Err(EngineError::new(format!("{note} is not visible"))),
        };
        let change = match edit {
            NoteEdit::CreateNote { title, .. } => Change::Create { title },
            // A deletion commutes only if it follows the creation, so this one must have no effect.
            NoteEdit::DeleteNote { .. } if self.note_ids.search(note).is_err() => {
                Change::Increment(0)
            }
            NoteEdit::DeleteNote { .. } => Change::SetDeleted(true),
            NoteEdit::MoveNote { parent, .. } => Change::SetParent(*parent),
            NoteEdit::SetTitle { title, .. } => Change::SetTitle(title),
            NoteEdit::AddTag { tag, .. } => Change::AddTag(tag),
            NoteEdit::RemoveTag { tag, .. } => {
                Change::RemoveTag(get_state()?.tags.list_additions(tag).collect())
            }
            NoteEdit::IncrementCounter { amount, .. } => Change::Increment(*amount),
            NoteEdit::InsertText { offset, text, .. } => {
                let anchor = get_state()?.body.find_anchor(offset.bytes);
                Change::InsertText {
                    anchor,
                    text: text.as_bytes(),
                }
            }
            NoteEdit::DeleteText { start, end, .. } => {
                Change::DeleteText(get_state()?.body.find_ranges(start.bytes..end.bytes))
            }
        };
        let id = self.get_next_id(author);
        let generation = match change {
            Change::Create { .. } => self.get_next_generation(note),
            _ => self.get_generation(note),
        };
        Ok(Operation {
            id,
            note,
            generation,
            change,
        })
    }

    /// Returns how often `note` was created again.
    pub fn get_generation(&self, note: ItemId) -> u32 {
        (self.note_ids.search(note)).map_or(0, |index| self.notes[index].generation)
    }

    /// Concurrent creations share one generation. It follows those of waiting operations too, or a
    /// deletion that waits for a lost creation would delete the new note.
    fn get_next_generation(&self, note: ItemId) -> u32 {
        let current = (self.note_ids.search(note).ok()).map(|index| self.notes[index].generation);
        (current.max(self.waiting.find_last_generation(note))).map_or(0, |last| last + 1)
    }

    pub fn get_timestamp(&self) -> u32 {
        self.timestamp
    }

    pub fn get_next_id(&self, author: AuthorId) -> OperationId {
        let timestamp = self.timestamp + 1;
        OperationId { timestamp, author }
    }

    #[inline(always)]
    pub fn apply_operation(&mut self, operation: &Operation<'_>) {
        if let Some(provided) = self.merge_operation(operation)
            && !self.waiting.is_empty()
        {
            self.apply_waiting_operations(provided);
        }
    }

    /// Applies `operation`, or makes it wait. Returns what it provides to other operations.
    #[inline(always)]
    fn merge_operation(&mut self, operation: &Operation<'_>) -> Option<Dependency> {
        let id = operation.id;
        self.timestamp = self.timestamp.max(id.timestamp);
        let index = match (
            self.note_ids.search_cached(operation.note),
            &operation.change,
        ) {
            (Ok(index), _) => index,
            (Err(index), Change::Create { .. }) => {
                self.note_ids.insert(index, operation.note);
                self.notes.insert(index, NoteState::default());
                index
            }
            (Err(_), _) => {
                (self.waiting).insert(Dependency::Note(operation.note), operation);
                return None;
            }
        };
        let note = &mut self.notes[index];
        if operation.generation != note.generation {
            if operation.generation < note.generation {
                return None;
            } else if !matches!(operation.change, Change::Create { .. }) {
                (self.waiting).insert(Dependency::Note(operation.note), operation);
                return None;
            }
            *note = NoteState {
                generation: operation.generation,
                ..NoteState::default()
            };
        }
        match &operation.change {
            Change::Create { title } => {
                note.title.write_value(id, *title);
                self.update_visible_ids(operation.note, index);
                return Some(Dependency::Note(operation.note));
            }
            Change::SetTitle(title) => note.title.write_value(id, *title),
            Change::SetDeleted(is_deleted) => {
                note.is_deleted.write_value(id, *is_deleted);
                (note.body, note.tags) = Default::default();
                self.update_visible_ids(operation.note, index);
            }
            _ if note.is_deleted.value => {}
            Change::SetParent(parent) => note.parent.write_value(id, *parent),
            Change::AddTag(tag) => {
                note.tags.insert_addition(id, tag);
                return Some(Dependency::Operation(id));
            }
            Change::RemoveTag(additions) => {
                for &addition in additions {
                    if !note.tags.remove_addition(addition) {
                        let change = Change::RemoveTag(vec![addition]);
                        let removal = Operation {
                            change,
                            ..*operation
                        };
                        (self.waiting).insert(Dependency::Operation(addition), &removal);
                    }
                }
            }
            Change::Increment(amount) => note.counter = note.counter.wrapping_add(*amount),
            Change::InsertText { anchor, text } => match note.body.insert_text(id, *anchor, text) {
                None => return Some(Dependency::Operation(id)),
                Some(missing) => (self.waiting).insert(Dependency::Operation(missing), operation),
            },
            Change::DeleteText(ranges) => {
                for &range in ranges {
                    if !note.body.delete_range(range) {
                        let change = Change::DeleteText(vec![range]);
                        let deletion = Operation {
                            change,
                            ..*operation
                        };
                        (self.waiting).insert(Dependency::Operation(range.insertion), &deletion);
                    }
                }
            }
        }
        None
    }

    /// Call it after a creation or a deletion of the note `id`, which has `index`.
    fn update_visible_ids(&mut self, id: ItemId, index: usize) {
        if let Some(ids) = self.visible_ids.get_mut() {
            match (ids.binary_search(&id), self.notes[index].is_deleted.value) {
                (Ok(position), true) => _ = ids.remove(position),
                (Err(position), false) => ids.insert(position, id),
                _ => {}
            }
        }
    }

    pub fn list_notes(&self) -> Vec<ItemId> {
        let list_ids = || self.list_visible_notes().map(|(id, _)| id).collect();
        self.visible_ids.get_or_init(list_ids).clone()
    }

    pub fn read_note(&self, id: ItemId) -> Option<Note> {
        Some(self.convert_note(id, self.get_visible_note(id)?))
    }

    pub fn read_notes(&self) -> BTreeMap<ItemId, Note> {
        let mut notes = Vec::with_capacity(self.notes.len());
        notes.extend(
            (self.list_visible_notes()).map(|(id, note)| (id, self.convert_note(id, note))),
        );
        notes.into_iter().collect()
    }

    pub fn get_stored_parent(&self, id: ItemId) -> Option<ItemId> {
        self.get_visible_note(id)?.parent.value
    }

    #[inline]
    fn convert_note(&self, id: ItemId, note: &NoteState) -> Note {
        Note {
            title: note.title.value.as_str().into(),
            tags: note.tags.read_names(),
            counter: note.counter,
            // Concurrent moves can form a cycle, which every replica breaks at the same note.
            parent: (note.parent.value)
                .and_then(|_| resolve_parent(id, |id| self.get_stored_parent(id))),
            body: note.body.decode_content(),
        }
    }

    fn list_visible_notes(&self) -> impl Iterator<Item = (ItemId, &NoteState)> {
        let notes = self.note_ids.get_ids().iter().copied().zip(&self.notes);
        notes.filter(|(_, note)| !note.is_deleted.value)
    }

    fn get_visible_note(&self, id: ItemId) -> Option<&NoteState> {
        let note = &self.notes[self.note_ids.search(id).ok()?];
        (!note.is_deleted.value).then_some(note)
    }
}

#[cfg(test)]
mod tests;
