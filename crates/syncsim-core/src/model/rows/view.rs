//! The cells of a row: its presence, and one register for each column.

use super::{COLUMN_NAMES, Row, RowEdit, RowModel};
use crate::model::history::quote_text;
use crate::model::view::{
    CellKind, InvalidValue, ItemCells, PRESENCE_CELL, Reader, Value, ViewSchema,
};

const FIRST_COLUMN_CELL: usize = PRESENCE_CELL + 1;

pub(super) const SCHEMA: ViewSchema<RowModel> = ViewSchema {
    item_noun: "row",
    get_item_id: RowEdit::get_row_id,
    apply_edit: RowEdit::apply_to,
    record_edit,
    read_cells,
    find_cycle: |_| None,
    is_large: |_| false,
    header_cell_count: FIRST_COLUMN_CELL + COLUMN_NAMES.len(),
};

fn find_cell(column: &str) -> Option<usize> {
    Some(FIRST_COLUMN_CELL + COLUMN_NAMES.iter().position(|&name| name == column)?)
}

fn convert_text(text: Option<&String>) -> Value {
    text.map_or(Value::ABSENT, |text| Value::from_text(text))
}

fn record_edit(item: &mut ItemCells, edit: &RowEdit, seen: Option<&Row>) {
    match edit {
        RowEdit::InsertRow { columns, .. } => item.record_creation(
            COLUMN_NAMES.map(|name| (CellKind::Register(name), convert_text(columns.get(name)))),
        ),
        RowEdit::UpdateRow { column, value, .. } => item.record_write(
            find_cell(column).expect("an update names one of `COLUMN_NAMES`"),
            convert_text(seen.and_then(|row| row.columns.get(column))),
            Value::from_text(value),
        ),
        RowEdit::DeleteRow { .. } => item.record_deletion(seen.is_some()),
    }
}

fn read_cells(
    item: &ItemCells,
    _: &Reader,
    row: &Row,
    values: &mut [Value],
) -> Result<(), InvalidValue> {
    for (column, text) in &row.columns {
        let cell = find_cell(column)
            .ok_or_else(|| InvalidValue::Unknown(format!("the column {}", quote_text(column))))?;
        values[cell] = item.read_register(cell, text)?;
    }
    Ok(())
}
