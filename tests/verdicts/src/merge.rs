//! The notes of one notebook, as the result of a sequence of operations.

use std::collections::{BTreeMap, BTreeSet};

use syncsim::model::notebook::{Note, NoteEdit, collect_tags};
use syncsim::{EngineResult, ItemId};

use crate::defect::Defect;
use crate::protocol::Operation;

#[derive(Clone, Default)]
pub struct Notes {
    notes: BTreeMap<ItemId, Note>,
    /// The remaining fields are empty without a defect. These IDs are listed beside `notes`.
    extra_ids: Vec<ItemId>,
    /// These tags are shown beside their note's.
    extra_tags: Vec<(ItemId, String)>,
    deleted_notes: BTreeMap<ItemId, Note>,
    /// Titles, amounts or removed tags.
    past_values: BTreeSet<(ItemId, String)>,
    /// Each note with each of its parents so far.
    past_parents: BTreeSet<(ItemId, ItemId)>,
}

impl Notes {
    pub fn list_note_ids(&self) -> Vec<ItemId> {
        self.notes.keys().chain(&self.extra_ids).copied().collect()
    }

    pub fn read_note(&self, id: ItemId, defect: Defect) -> EngineResult<Option<Note>> {
        let deleted_note =
            (self.deleted_notes.get(&id)).filter(|_| defect == Defect::DeletedNoteReadable);
        let Some(mut note) = self.notes.get(&id).or(deleted_note).cloned() else {
            return Ok(None);
        };
        let extra_tags = self.extra_tags.iter().filter(|entry| entry.0 == id);
        note.tags = collect_tags(note.tags.iter().chain(extra_tags.map(|entry| &entry.1)))?;
        Ok(Some(note))
    }

    /// Applies an operation that the backend has not confirmed.
    pub fn apply_pending_operation(&mut self, operation: &Operation, defect: Defect) {
        match (defect, &operation.edit) {
            (Defect::UnconfirmedMoveUnchecked, &NoteEdit::MoveNote { note, parent }) => {
                self.notes
                    .entry(note)
                    .and_modify(|note| note.parent = parent);
            }
            _ => self.apply_operation(operation, defect),
        }
    }

    /// An edit of a deleted note has no effect, nor has a move that would form a cycle.
    pub fn apply_operation(&mut self, operation: &Operation, defect: Defect) {
        let edit = &operation.edit;
        let id = edit.get_note_id();
        if matches!(
            defect,
            Defect::UpdateRevivesNote | Defect::DeclaredLastWriterWins
        ) {
            self.notes.extend(self.deleted_notes.remove_entry(&id));
        }
        if let NoteEdit::MoveNote { parent, .. } = edit
            && self.list_ancestors(*parent).any(|ancestor| ancestor == id)
        {
            return;
        }
        if self.intercept_edit(edit, defect) {
            return;
        }
        if let Some(note) = edit.apply_to(self.notes.remove(&id)) {
            self.notes.insert(id, note);
        }
    }

    /// Applies `defect`, and returns true if `edit` has no further effect.
    fn intercept_edit(&mut self, edit: &NoteEdit, defect: Defect) -> bool {
        let id = edit.get_note_id();
        let Some(note) = self.notes.get_mut(&id) else {
            return false;
        };
        match (defect, edit) {
            (Defect::RetriedNoteListedTwice, NoteEdit::CreateNote { .. }) => {
                self.extra_ids.push(id);
                return true;
            }
            (Defect::TagShownTwice, NoteEdit::AddTag { tag, .. }) if note.tags.contains(tag) => {
                self.extra_tags.push((id, tag.clone()));
            }
            (Defect::DeletedNoteListed, NoteEdit::DeleteNote { .. }) => self.extra_ids.push(id),
            (
                Defect::DeletedNoteReadable
                | Defect::UpdateRevivesNote
                | Defect::DeclaredLastWriterWins,
                NoteEdit::DeleteNote { .. },
            ) => {
                self.deleted_notes.insert(id, note.clone());
            }
            (Defect::RepeatedTitleDropped, NoteEdit::SetTitle { title, .. }) => {
                return !self.past_values.insert((id, title.clone()));
            }
            (Defect::RemovedTagNeverReturns, NoteEdit::RemoveTag { tag, .. })
                if note.tags.contains(tag) =>
            {
                self.past_values.insert((id, tag.clone()));
            }
            (Defect::RemovedTagNeverReturns, NoteEdit::AddTag { tag, .. }) => {
                return self.past_values.contains(&(id, tag.clone()));
            }
            (
                Defect::FormerChildRefusedAsParent,
                &NoteEdit::MoveNote {
                    parent: Some(parent),
                    ..
                },
            ) => {
                if self.past_parents.contains(&(parent, id)) {
                    return true;
                }
                self.past_parents.insert((id, parent));
            }
            (Defect::EmptyTitleSkipped, NoteEdit::SetTitle { title, .. }) => {
                return title.is_empty();
            }
            (Defect::TitleTruncated, NoteEdit::SetTitle { title, .. }) => {
                note.title = title.chars().take(255).collect();
                return true;
            }
            (Defect::LargeTitleTruncated, NoteEdit::SetTitle { title, .. }) => {
                note.title = title.chars().take(u16::MAX.into()).collect();
                return true;
            }
            (Defect::TitleComparisonIgnoresCase, NoteEdit::SetTitle { title, .. }) => {
                return title.eq_ignore_ascii_case(&note.title);
            }
            (Defect::TitleComparisonIgnoresPadding, NoteEdit::SetTitle { title, .. }) => {
                return title.trim_end() == note.title.trim_end();
            }
            (Defect::TitleEndsAtNul, NoteEdit::SetTitle { title, .. }) => {
                note.title = title
                    .chars()
                    .take_while(|&character| character != '\0')
                    .collect();
                return true;
            }
            (Defect::TitleTrimmed, NoteEdit::SetTitle { title, .. }) => {
                note.title = title.trim().into();
                return true;
            }
            (Defect::TagsSplitAtCommas, NoteEdit::AddTag { tag, .. }) => {
                note.tags.extend(tag.split(',').map(String::from));
                return true;
            }
            (Defect::EqualIncrementDropped, NoteEdit::IncrementCounter { amount, .. }) => {
                return !self.past_values.insert((id, amount.to_string()));
            }
            _ => {}
        }
        false
    }

    /// Returns `first` and its ancestors, also through notes that may return.
    fn list_ancestors(&self, first: Option<ItemId>) -> impl Iterator<Item = ItemId> {
        std::iter::successors(first, |id| {
            self.notes.get(id).or(self.deleted_notes.get(id))?.parent
        })
    }
}
