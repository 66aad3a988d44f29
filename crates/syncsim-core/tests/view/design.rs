//! The designs of the polling engine, and how each one merges the operations of an item.

use serde::{Deserialize, Serialize};
use syncsim_core::contract::{ConflictScope, Contract, EditKind, RegisterPolicy};
use syncsim_core::id::{EditId, ItemId, NotebookId};
use syncsim_core::model::Model;
use syncsim_core::model::notebook::{Note, NoteEdit, NotebookModel, TextOffset};
use syncsim_core::model::rows::{Row, RowEdit, RowModel};

/// What the engine needs to know about a model.
pub trait EditModel: Model {
    const EDIT_KINDS: &[EditKind];
    fn get_item_id(edit: &Self::Edit) -> ItemId;
    fn apply_edit(edit: &Self::Edit, item: Option<Self::Item>) -> Option<Self::Item>;
}

impl EditModel for RowModel {
    const EDIT_KINDS: &[EditKind] = &EditKind::ROW_KINDS;

    fn get_item_id(edit: &RowEdit) -> ItemId {
        edit.get_row_id()
    }

    fn apply_edit(edit: &RowEdit, row: Option<Row>) -> Option<Row> {
        edit.apply_to(row)
    }
}

/// Text offsets are not transformed, so the engine is correct only with one client.
impl EditModel for NotebookModel {
    const EDIT_KINDS: &[EditKind] = &EditKind::NOTEBOOK_KINDS;

    fn get_item_id(edit: &NoteEdit) -> ItemId {
        edit.get_note_id()
    }

    fn apply_edit(edit: &NoteEdit, note: Option<Note>) -> Option<Note> {
        // A defect that hides an edit leaves the offsets of later ones outside the body.
        let is_boundary = |offset: &TextOffset| {
            note.as_ref()
                .is_some_and(|note| note.body.is_char_boundary(offset.bytes))
        };
        match edit {
            NoteEdit::InsertText { offset, .. } if !is_boundary(offset) => note,
            NoteEdit::DeleteText { start, end, .. } if !is_boundary(start) || !is_boundary(end) => {
                note
            }
            _ => edit.apply_to(note),
        }
    }
}

#[derive(Serialize, Deserialize)]
#[serde(bound = "")]
pub struct Operation<M: Model> {
    pub id: EditId,
    pub notebook: NotebookId,
    pub edit: M::Edit,
    /// The version that its author saw.
    pub base: Option<M::Item>,
    pub wall_clock_millis: u64,
}

impl<M: Model> Clone for Operation<M> {
    fn clone(&self) -> Self {
        Self {
            edit: self.edit.clone(),
            base: self.base.clone(),
            ..*self
        }
    }
}

/// The default is a correct engine with the default contract.
pub struct Design<M: Model> {
    pub contract: Contract,
    /// The backend rejects every fifth edit.
    pub rejects_edits: bool,
    /// A client syncs each edit that it writes. Otherwise it must not acknowledge `local`.
    pub syncs_edits: bool,
    /// The time for which a started client shows nothing.
    pub load_seconds: u64,
    /// The interval at which a client writes the operations that it has received.
    pub checkpoint_seconds: u64,
    /// A read leaves out a changing third of the items, until the barrier.
    pub evicts_items: bool,
    /// A defect: a rejected edit stays in the view until the next response.
    pub keeps_rejected_edits: bool,
    /// A defect: the view leaves out the pending edits that this selects.
    pub hides_pending_edit: fn(&M::Edit) -> bool,
    /// A defect: while offline, the view leaves out the confirmed edits that this selects.
    pub hides_confirmed_edit: fn(&M::Edit) -> bool,
    /// A defect: the view applies this to each pending edit, given all edits of the outbox.
    pub alters_pending_edit: fn(&mut M::Edit, &[Operation<M>]),
    /// `list_items` also returns the items that `evicts_items` leaves out.
    pub lists_evicted_items: bool,
    /// A defect: `read_item` applies this to its result, and `read_notebook` does not.
    pub alters_read_item: fn(&mut M::Item),
    /// A defect: an edit leaves the outbox with its confirmation, one response before its echo.
    pub confirms_before_echo: bool,
}

impl<M: EditModel> Default for Design<M> {
    fn default() -> Self {
        Self {
            contract: Contract {
                edit_kinds: M::EDIT_KINDS.iter().cloned().collect(),
                ..Contract::default()
            },
            rejects_edits: false,
            syncs_edits: true,
            load_seconds: 0,
            checkpoint_seconds: 0,
            evicts_items: false,
            keeps_rejected_edits: false,
            hides_pending_edit: |_| false,
            hides_confirmed_edit: |_| false,
            alters_pending_edit: |_, _| {},
            lists_evicted_items: false,
            alters_read_item: |_| {},
            confirms_before_echo: false,
        }
    }
}

impl<M: EditModel> Design<M> {
    /// Merges the operations of one item, which are in the backend's order.
    pub fn merge_operations(&self, mut operations: Vec<&Operation<M>>) -> Option<M::Item> {
        let policy = self.contract.conflict_policy;
        if policy.registers == RegisterPolicy::WallClock {
            operations.sort_by_key(|operation| (operation.wall_clock_millis, operation.id));
            // An update that is older than its item's creation has lost to it.
            let creation_index = operations
                .iter()
                .position(|operation| operation.base.is_none())?;
            let is_deletion = |operation: &&Operation<M>| {
                M::apply_edit(&operation.edit, operation.base.clone()).is_none()
            };
            if operations.iter().any(is_deletion) {
                return None;
            }
            operations.drain(..creation_index);
        }
        operations
            .iter()
            .fold(None, |item, operation| match policy.scope {
                ConflictScope::PerRow if item.is_some() => {
                    M::apply_edit(&operation.edit, operation.base.clone())
                }
                ConflictScope::ServerWins if item != operation.base => item,
                _ => M::apply_edit(&operation.edit, item),
            })
    }
}
