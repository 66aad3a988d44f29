//! The row model: a table whose rows have a register for each column.
//!
//! It suits engines that sync a database. An engine applies each [`RowEdit`] and returns each
//! [`Row`]; a notebook is one table.

mod columns;
mod row;
mod view;

use self::columns::ColumnHistory;
pub use self::row::{COLUMN_NAMES, Row, RowEdit};
use super::history::{Applicability, History, format_value};
use super::{Difference, Model, NotebookState, StateReader, ViewSchema};
use crate::contract::{Contract, EditKind, OptionalEditKind};
use crate::engine::EngineResult;
use crate::id::{EditId, ItemId, NotebookId};
use crate::ledger::Ledger;
use crate::plan::{EditIntent, Plan};
use crate::result::{Coverage, Violation};

/// The built-in model of a table. Its contract's `edit_kinds` are [`EditKind::ROW_KINDS`].
pub struct RowModel {
    history: History<ColumnHistory>,
    /// Whether the contract has `UpdateRow`, which the optional edit kinds need or fall back to.
    has_updates: bool,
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
        let applicability = if seen.columns.get(&column) == Some(&value) {
            Applicability::Conditional
        } else {
            Applicability::Always
        };
        let update = RowEdit::UpdateRow { row, column, value };
        history.record_update(edit, applicability, seen, |row| update.apply_to(row));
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
            history: History::new(plan, contract),
            has_updates: contract.edit_kinds.contains(&EditKind::UpdateRow),
        }
    }

    fn prepare_edit(
        &mut self,
        edit: EditId,
        intent: &EditIntent,
        reader: &mut dyn StateReader<Self>,
    ) -> EngineResult<Option<RowEdit>> {
        let optional_kind = OptionalEditKind::from_edit_kind(&intent.kind)
            .filter(|kind| OptionalEditKind::ROW_KINDS.contains(kind));
        if optional_kind.is_none() && !EditKind::ROW_KINDS.contains(&intent.kind) {
            return Ok(None);
        }
        if optional_kind == Some(OptionalEditKind::DeleteAbsent)
            && let Some(row) = self.history.select_absent_target(edit, intent, reader)?
        {
            self.history.record_deletion(row, edit, None);
            return Ok(Some(RowEdit::DeleteRow { row }));
        }
        let is_insertion =
            intent.kind == EditKind::InsertRow || (optional_kind.is_some() && !self.has_updates);
        let target = if is_insertion {
            None
        } else {
            self.history.select_target(edit, intent, reader)?
        };
        Ok(Some(match target {
            None => self.prepare_insertion(edit, intent),
            Some((row, seen)) if intent.kind == EditKind::DeleteRow => {
                self.history.record_deletion(row, edit, Some(&seen));
                RowEdit::DeleteRow { row }
            }
            Some((row, seen)) => self.prepare_update(edit, intent, row, seen),
        }))
    }

    fn list_created_items(&self, notebook: NotebookId) -> Vec<ItemId> {
        self.history
            .list_items(notebook)
            .map(|(id, _)| id)
            .collect()
    }

    fn is_substitute(edit: &RowEdit, kind: &EditKind) -> bool {
        matches!(edit, RowEdit::InsertRow { .. }) && *kind != EditKind::InsertRow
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
