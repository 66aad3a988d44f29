//! The edits that each process can undo.

use std::collections::BTreeMap;

use crate::id::{ClientId, EditId, ItemId, NotebookId};

/// The most edits that a process undoes in a row.
pub(super) const MAX_UNDO_DEPTH: usize = 8;

/// A period in which one process keeps its undo history of one notebook.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct UndoSession {
    pub client: ClientId,
    pub notebook: NotebookId,
    /// The result of `StateReader::find_undo_session`.
    pub id: u64,
    /// Whether the contract allows the rejection of an edit.
    pub may_be_rejected: bool,
}

/// An insertion, a deletion or a mark in the text at `field_index` of `item`.
#[derive(Clone, Copy)]
pub(super) struct UndoEntry {
    pub edit: EditId,
    pub item: ItemId,
    pub field_index: usize,
}

/// Only a session's latest edit is undone. So an engine may keep one stack for each text, as with Yjs, or one
/// for the whole notebook, as with Loro, whichever other edits that records.
#[derive(Default)]
pub(super) struct UndoStacks(BTreeMap<UndoSession, Vec<UndoEntry>>);

impl UndoStacks {
    pub fn push_entry(&mut self, session: UndoSession, entry: UndoEntry) {
        let stack = self.0.entry(session).or_default();
        if stack.len() == MAX_UNDO_DEPTH {
            stack.remove(0);
        }
        stack.push(entry);
    }

    pub fn find_latest_entry(&self, session: UndoSession) -> Option<UndoEntry> {
        self.0.get(&session)?.last().copied()
    }

    pub fn pop_entry(&mut self, session: UndoSession) {
        self.0.get_mut(&session).and_then(Vec::pop);
    }

    /// Call it after an edit that cannot be undone.
    pub fn clear_stack(&mut self, session: UndoSession) {
        self.0.remove(&session);
    }
}
