//! The notebook model: notes with a title (register), tags (set), a counter, a parent (tree) and a
//! body (sequence).
//!
//! An engine applies each [`NoteEdit`] and returns each [`Note`]. Values name the edit that wrote
//! them, so the final state shows which edits it reflects.

mod atom;
mod body;
mod difference;
mod fields;
mod note;
mod prepare;
mod tree;
mod view;

use self::fields::NoteFields;
pub use self::note::{Note, NoteEdit, TextOffset, resolve_parent};
pub(super) use self::view::NoteCells;
use super::history::History;
use super::{Difference, Model, NotebookState, StateReader, ViewSchema};
use crate::contract::{Contract, EditKind};
use crate::engine::EngineResult;
use crate::id::{EditId, ItemId, NotebookId};
use crate::ledger::Ledger;
use crate::plan::{EditIntent, Plan};
use crate::result::{Coverage, Violation};

/// The built-in model of a note-taking application.
pub struct NotebookModel {
    history: History<NoteFields>,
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
            history: History::new(plan, contract.conflict_policy),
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
        if !EditKind::NOTEBOOK_KINDS.contains(&intent.kind) {
            return Ok(None);
        }
        self.resolve_intent(edit, intent, reader).map(Some)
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
