//! The notes of one notebook, as the result of a sequence of operations.

use std::collections::BTreeMap;

use syncsim::ItemId;
use syncsim::model::notebook::{Note, NoteEdit};

use crate::defect::Defect;
use crate::protocol::Operation;

#[derive(Clone, Default)]
pub struct Notes {
    notes: BTreeMap<ItemId, Note>,
}

impl Notes {
    pub fn list_note_ids(&self) -> Vec<ItemId> {
        self.notes.keys().copied().collect()
    }

    pub fn read_note(&self, id: ItemId) -> Option<Note> {
        self.notes.get(&id).cloned()
    }

    /// An edit of a deleted note has no effect, nor has a move that would form a cycle.
    pub fn apply_operation(&mut self, operation: &Operation, _defect: Defect) {
        let edit = &operation.edit;
        let id = edit.get_note_id();
        if let NoteEdit::MoveNote { parent, .. } = edit
            && self.list_ancestors(*parent).any(|ancestor| ancestor == id)
        {
            return;
        }
        if let Some(note) = edit.apply_to(self.notes.remove(&id)) {
            self.notes.insert(id, note);
        }
    }

    /// Returns `first` and its ancestors.
    fn list_ancestors(&self, first: Option<ItemId>) -> impl Iterator<Item = ItemId> {
        std::iter::successors(first, |id| self.notes.get(id)?.parent)
    }
}
