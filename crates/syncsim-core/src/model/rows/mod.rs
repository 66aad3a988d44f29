//! The row model: a table whose rows have a register for each column.
//!
//! It suits engines that sync a database. An engine applies each [`RowEdit`] and returns each
//! [`Row`]; a notebook is one table.

mod row;

pub use self::row::{COLUMN_NAMES, Row, RowEdit};
use super::checker::Checker;
use super::history::quote_text;
use super::kind_table::KindTable;
use super::operation::Operation;
use super::record::Record;
use super::schema::edit::Change;
use crate::contract::schema::{Collection, Field, FieldType, SchemaOperation};
use crate::contract::{Contract, EditKind};

/// The built-in model of a table. Its contract's `edit_kinds` are [`EditKind::ROW_KINDS`].
pub type RowModel = Checker<Row>;

/// The operation of each of [`EditKind::ROW_KINDS`].
const OPERATIONS: [SchemaOperation; 3] = [
    SchemaOperation::Create,
    SchemaOperation::Set,
    SchemaOperation::Delete,
];

impl Record for Row {
    type Edit = RowEdit;
    const MODEL_NAME: &'static str = "rows";
    const NOUN: &'static str = "row";

    fn create_kind_table(contract: &Contract) -> KindTable {
        let fields = COLUMN_NAMES.map(|name| Field::new(name, FieldType::Register));
        let collection = Collection::new(Self::NOUN, fields);
        KindTable::for_built_in_model(collection, &EditKind::ROW_KINDS, &OPERATIONS, contract)
    }

    fn convert_operation(operation: &Operation) -> RowEdit {
        let row = operation.item;
        match (operation.copy_plain_change(), operation.field_index) {
            (Change::Create { values: columns }, _) => RowEdit::InsertRow { row, columns },
            (Change::Delete {}, _) => RowEdit::DeleteRow { row },
            (Change::Set { value }, Some(index)) => {
                let column = COLUMN_NAMES[index].into();
                RowEdit::UpdateRow { row, column, value }
            }
            (change, _) => unreachable!("a row has no field for {change:?}"),
        }
    }

    fn apply_edit(edit: &RowEdit, before: Option<Self>) -> Option<Self> {
        edit.apply_to(before)
    }

    fn read_string(&self, field: &Field) -> &str {
        self.columns.get(&field.name).map_or("", String::as_str)
    }

    fn describe_undeclared_part(&self, _: &Collection) -> Option<String> {
        let mut columns = self.columns.keys();
        let column = columns.find(|column| !COLUMN_NAMES.contains(&column.as_str()))?;
        Some(format!("the column {}", quote_text(column)))
    }
}
