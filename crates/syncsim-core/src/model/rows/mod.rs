//! The row model: a table whose rows have a register for each column.
//!
//! It suits engines that sync a database. An engine applies each [`RowEdit`] and returns each
//! [`Row`]; a notebook is one table.

mod columns;
mod row;
mod view;

use self::columns::ColumnHistory;
pub use self::row::{COLUMN_NAMES, Row, RowEdit};
use super::history::{History, format_value};
use super::{Difference, Model, NotebookState, StateReader, ViewSchema};
use crate::contract::{Contract, EditKind};
use crate::engine::EngineResult;
use crate::id::{EditId, ItemId, NotebookId};
use crate::ledger::Ledger;
use crate::plan::{EditIntent, Plan};
use crate::result::{Coverage, Violation};

/// The built-in model of a table. Its contract's `edit_kinds` are [`EditKind::ROW_KINDS`].
pub struct RowModel {
    history: History<ColumnHistory>,
}

impl RowModel {
    fn prepare_insertion(&mut self, edit: EditId, intent: &EditIntent) -> RowEdit {
        let columns = COLUMN_NAMES
            .map(|column| (column.into(), format_value(column, edit, intent.non_ascii)));
        let row = Row {
            columns: columns.into(),
        };
        self.history.record_creation(intent.notebook, edit, &row);
        RowEdit::InsertRow {
            row: ItemId(edit.0),
            columns: row.columns,
        }
    }

    fn prepare_update(
        &mut self,
        edit: EditId,
        intent: &EditIntent,
        row: ItemId,
        seen: Row,
    ) -> RowEdit {
        let history = self.history.get_item_mut(row);
        let (column, value) = history.fields.record_write(edit, intent, row, &seen);
        let update = RowEdit::UpdateRow { row, column, value };
        history.record_update(edit, seen, |row| update.apply_to(row));
        update
    }
}

impl Model for RowModel {
    const NAME: &'static str = "rows";
    const VIEW_SCHEMA: Option<ViewSchema<Self>> = Some(view::SCHEMA);
    type Edit = RowEdit;
    type Item = Row;

    fn new(plan: &Plan, contract: &Contract) -> Self {
        Self {
            history: History::new(plan, contract.conflict_policy),
        }
    }

    fn prepare_edit(
        &mut self,
        edit: EditId,
        intent: &EditIntent,
        reader: &mut dyn StateReader<Self>,
    ) -> EngineResult<Option<RowEdit>> {
        let target = match intent.kind {
            EditKind::InsertRow => None,
            EditKind::UpdateRow | EditKind::DeleteRow => {
                self.history.select_target(intent, reader)?
            }
            _ => return Ok(None),
        };
        Ok(Some(match target {
            None => self.prepare_insertion(edit, intent),
            Some((row, seen)) if intent.kind == EditKind::DeleteRow => {
                self.history.get_item_mut(row).record_deletion(edit, &seen);
                RowEdit::DeleteRow { row }
            }
            Some((row, seen)) => self.prepare_update(edit, intent, row, seen),
        }))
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
        first: Option<&Row>,
        second: Option<&Row>,
    ) -> Difference {
        self.history
            .describe_difference(item, first, second, columns::describe_rows)
    }
}
