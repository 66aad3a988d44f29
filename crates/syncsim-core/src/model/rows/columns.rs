//! The history of the columns of one row.

use std::collections::BTreeSet;

use super::{COLUMN_NAMES, Row};
use crate::id::EditId;
use crate::model::Difference;
use crate::model::history::{
    FailureKind, FieldHistory, Register, Report, describe_text_difference, hash_value, quote_text,
};

/// One register for each of [`COLUMN_NAMES`].
pub(super) struct ColumnHistory([Register<String>; COLUMN_NAMES.len()]);

/// A missing column reads as empty text, which no edit writes.
fn get_value<'a>(row: &'a Row, column: &str) -> &'a String {
    static EMPTY: String = String::new();
    row.columns.get(column).unwrap_or(&EMPTY)
}

impl ColumnHistory {
    pub fn record_write(&mut self, edit: EditId, column_index: usize, seen: &Row, value: String) {
        let seen_value = get_value(seen, COLUMN_NAMES[column_index]);
        self.0[column_index].record_write(edit, seen_value, value);
    }
}

impl FieldHistory for ColumnHistory {
    type Item = Row;
    const ITEM_NOUN: &'static str = "row";

    fn new(creation: EditId, row: &Row) -> Self {
        Self(COLUMN_NAMES.map(|column| Register::new(creation, get_value(row, column).clone())))
    }

    fn list_reflected_edits(&self, row: &Row) -> BTreeSet<EditId> {
        (self.0.iter().zip(COLUMN_NAMES))
            .flat_map(|(register, column)| register.list_reflected_edits(get_value(row, column)))
            .collect()
    }

    fn check_fields(&self, row: &Row, report: &mut Report<'_>) {
        for (register, column) in self.0.iter().zip(COLUMN_NAMES) {
            register.check_text(column, get_value(row, column), report);
        }
        let mut columns = row.columns.keys();
        if let Some(column) = columns.find(|column| !COLUMN_NAMES.contains(&column.as_str())) {
            report.add(FailureKind::UnknownValue, &[], || {
                format!(
                    "it has the column {}, which no edit wrote",
                    quote_text(column)
                )
            });
        }
    }

    fn hash_version(row: &Row) -> u128 {
        hash_value(row)
    }
}

pub(super) fn describe_rows(first: &Row, second: &Row) -> Difference {
    let mut difference = Difference::default();
    let columns: BTreeSet<&String> = first.columns.keys().chain(second.columns.keys()).collect();
    for column in columns {
        let [first, second] = [first, second].map(|row| get_value(row, column));
        describe_text_difference(&mut difference, column, first, second);
    }
    difference
}
