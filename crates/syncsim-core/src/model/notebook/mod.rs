//! The notebook model: notes with a title (register), tags (set), a counter, a parent (tree) and a
//! body (sequence).
//!
//! An engine applies each [`NoteEdit`] and returns each [`Note`]. Values name the edit that wrote
//! them, so the final state shows which edits it reflects.

mod atom;
mod body;
pub(super) mod cells;
mod counter;
mod difference;
mod edge_cases;
mod field_checks;
mod fields;
mod inserted_text;
mod insertion_order;
mod moves;
mod note;
mod prepare;
mod redundant_edits;
mod shared_tag;
mod tree;
mod view;

use std::collections::BTreeSet;

use self::fields::NoteFields;
pub use self::note::{Note, NoteEdit, TextOffset, collect_tags, resolve_parent};
pub use self::shared_tag::SHARED_TAG;
pub(crate) use self::tree::describe_cycle;
use super::history::History;
use super::{Difference, Model, NotebookState, StateReader, ViewSchema};
use crate::contract::{Contract, EditKind, OptionalEditKind};
use crate::engine::EngineResult;
use crate::id::{EditId, ItemId, NotebookId};
use crate::ledger::Ledger;
use crate::plan::{EditIntent, Plan};
use crate::result::{Coverage, Violation};

/// The built-in model of a note-taking application.
pub struct NotebookModel {
    history: History<NoteFields>,
    /// The contract's edit kinds.
    edit_kinds: BTreeSet<EditKind>,
    /// The edit that replaces an impossible one, such as a deletion from an empty body.
    fallback_kind: Option<EditKind>,
}

impl Model for NotebookModel {
    const NAME: &'static str = "notebook";
    const VIEW_SCHEMA: Option<ViewSchema<Self>> = Some(view::SCHEMA);
    type Edit = NoteEdit;
    type Item = Note;

    fn new(plan: &Plan, contract: &Contract) -> Self {
        Self {
            history: History::new(plan, contract),
            edit_kinds: contract.edit_kinds.clone(),
            fallback_kind: [EditKind::InsertText, EditKind::SetTag, EditKind::SetTitle]
                .into_iter()
                .find(|kind| contract.edit_kinds.contains(kind)),
        }
    }

    fn prepare_edit(
        &mut self,
        edit: EditId,
        intent: &EditIntent,
        reader: &mut dyn StateReader<Self>,
    ) -> EngineResult<Option<NoteEdit>> {
        if !EditKind::NOTEBOOK_KINDS.contains(&intent.kind)
            && OptionalEditKind::from_edit_kind(&intent.kind).is_none()
        {
            return Ok(None);
        }
        self.resolve_intent(edit, intent, reader).map(Some)
    }

    fn list_created_items(&self, notebook: NotebookId) -> Vec<ItemId> {
        self.history
            .list_items(notebook)
            .map(|(id, _)| id)
            .collect()
    }

    fn is_substitute(edit: &NoteEdit, kind: &EditKind) -> bool {
        // An optional kind is made of the edits of other kinds.
        let is_default_kind = EditKind::NOTEBOOK_KINDS.contains(kind);
        let actual_kind = match edit {
            NoteEdit::CreateNote { .. } => EditKind::CreateNote,
            NoteEdit::InsertText { .. }
                if OptionalEditKind::from_edit_kind(kind)
                    != Some(OptionalEditKind::WriteEdgeCase) =>
            {
                EditKind::InsertText
            }
            NoteEdit::SetTitle { .. } if is_default_kind => EditKind::SetTitle,
            NoteEdit::AddTag { .. } | NoteEdit::RemoveTag { .. } if is_default_kind => {
                EditKind::SetTag
            }
            _ => return false,
        };
        actual_kind != *kind
    }

    fn check_durability(
        &mut self,
        notebook: NotebookId,
        state: &NotebookState<Self>,
        ledger: &Ledger,
        coverage: &mut Coverage,
    ) -> Result<(), Box<Violation>> {
        self.history
            .check_durability(notebook, state, ledger, coverage)
    }

    fn check_state(
        &mut self,
        notebook: NotebookId,
        state: &NotebookState<Self>,
        ledger: &Ledger,
    ) -> Result<(), Box<Violation>> {
        self.history.check_state(notebook, state, ledger)
    }

    fn describe_difference(
        &self,
        item: ItemId,
        first: Option<&Note>,
        second: Option<&Note>,
    ) -> Difference {
        self.history
            .describe_difference(item, first, second, difference::describe_notes)
    }
}
