//! The notebook model.

mod note;

pub use self::note::*;
use super::{Difference, Model, NotebookState, StateReader};
use crate::contract::Contract;
use crate::engine::EngineResult;
use crate::id::{EditId, ItemId, NotebookId};
use crate::ledger::Ledger;
use crate::plan::{EditIntent, Plan};
use crate::result::{Coverage, Violation};

pub struct NotebookModel;

impl Model for NotebookModel {
    const NAME: &'static str = "notebook";
    type Edit = NoteEdit;
    type Item = Note;
    fn new(_: &Plan, _: &Contract) -> Self {
        Self
    }
    fn prepare_edit(
        &mut self,
        _: EditId,
        _: &EditIntent,
        _: &mut dyn StateReader<Self>,
    ) -> EngineResult<Option<Self::Edit>> {
        todo!()
    }
    fn check_durability(
        &mut self,
        _: NotebookId,
        _: &NotebookState<Self>,
        _: &Ledger,
        _: &mut Coverage,
    ) -> Result<(), Box<Violation>> {
        todo!()
    }
    fn check_state(
        &mut self,
        _: NotebookId,
        _: &NotebookState<Self>,
        _: &Ledger,
    ) -> Result<(), Box<Violation>> {
        todo!()
    }
    fn describe_difference(&self, _: ItemId, _: Option<&Note>, _: Option<&Note>) -> Difference {
        todo!()
    }
}
