//! The cache of [`Bug::RecreatedItemStaysDeleted`](crate::Bug::RecreatedItemStaysDeleted).

use std::collections::BTreeSet;

use syncsim::model::notebook::NoteEdit;
use syncsim::{ItemId, NotebookId};

/// The notes that this process has deleted. No creation removes an entry.
#[derive(Default)]
pub(super) struct TombstoneCache(BTreeSet<(NotebookId, ItemId)>);

impl TombstoneCache {
    /// `is_visible` tells whether the note of `edit` was visible before it.
    pub fn record_edit(&mut self, notebook: NotebookId, edit: &NoteEdit, is_visible: bool) {
        if let (NoteEdit::DeleteNote { note }, true) = (edit, is_visible) {
            self.0.insert((notebook, *note));
        }
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn contains(&self, notebook: NotebookId, note: ItemId) -> bool {
        self.0.contains(&(notebook, note))
    }
}
