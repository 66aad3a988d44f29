//! The history of the columns of one row.

use std::collections::BTreeSet;

use super::{COLUMN_NAMES, Row};
use crate::contract::OptionalEditKind;
use crate::id::{EditId, ItemId};
use crate::model::Difference;
use crate::model::history::{
    FailureKind, FieldHistory, Register, Report, WriteOrder, format_nul_value, format_value,
    hash_value, quote_text, select_edge_case, select_repeated_value,
};
use crate::plan::EditIntent;

/// One register for each of [`COLUMN_NAMES`].
pub(super) struct ColumnHistory([Register<String>; COLUMN_NAMES.len()]);

/// A missing column reads as empty text.
fn get_value<'a>(row: &'a Row, column: &str) -> &'a String {
    static EMPTY: String = String::new();
    row.columns.get(column).unwrap_or(&EMPTY)
}

impl ColumnHistory {
    /// Records the update that `intent` selects, and returns its column and value.
    pub fn record_write(
        &mut self,
        edit: EditId,
        intent: &EditIntent,
        id: ItemId,
        seen: &Row,
    ) -> (String, String) {
        let column_count = COLUMN_NAMES.len() as u32;
        let index = (intent.selector % column_count) as usize;
        let column = COLUMN_NAMES[index];
        let seen_value = get_value(seen, column);
        let selector = intent.selector / column_count;
        let value = match OptionalEditKind::from_edit_kind(&intent.kind) {
            // To write a value that no edit wrote would excuse it.
            Some(OptionalEditKind::RewriteValue)
                if !self.0[index].list_write_indexes(seen_value).is_empty() =>
            {
                seen_value.clone()
            }
            Some(OptionalEditKind::WriteEdgeCase) => {
                select_edge_case(column, edit, seen_value, selector, intent.size_bytes)
            }
            Some(OptionalEditKind::WriteNul) => format_nul_value(column, edit),
            _ => select_repeated_value(id, seen_value, selector)
                .unwrap_or_else(|| format_value(column, edit, intent.non_ascii)),
        };
        self.0[index].record_write(edit, seen_value, value.clone());
        (column.into(), value)
    }
}

impl FieldHistory for ColumnHistory {
    type Item = Row;
    const ITEM_NOUN: &'static str = "row";

    fn new(creation: EditId, row: &Row) -> Self {
        Self(
            COLUMN_NAMES
                .map(|column| Register::from_text(creation, get_value(row, column).clone())),
        )
    }

    fn record_read(&mut self, edit: EditId, row: &Row) {
        for (register, column) in self.0.iter_mut().zip(COLUMN_NAMES) {
            register.record_read(edit, get_value(row, column));
        }
    }

    fn list_known_edits(&self, reader: EditId, _: &Row, report: &Report<'_>) -> BTreeSet<EditId> {
        (self.0.iter())
            .flat_map(|register| WriteOrder::new(register).list_known_edits(reader, report))
            .collect()
    }

    fn list_unseen_edits(&self, _: EditId, row: &Row, report: &Report<'_>) -> BTreeSet<EditId> {
        (self.0.iter().zip(COLUMN_NAMES))
            .flat_map(|(register, column)| {
                WriteOrder::new(register).list_unseen_edits(get_value(row, column), report)
            })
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

pub(super) fn describe_rows(
    history: Option<&ColumnHistory>,
    first: &Row,
    second: &Row,
) -> Difference {
    let mut difference = Difference::default();
    let columns: BTreeSet<&String> = first.columns.keys().chain(second.columns.keys()).collect();
    for column in columns {
        let values = [first, second].map(|row| get_value(row, column));
        if values[0] != values[1] {
            let index = COLUMN_NAMES.iter().position(|name| name == column);
            let edit = history
                .zip(index)
                .and_then(|(history, index)| history.0[index].find_last_write(&values));
            difference.add_field(column, quote_text(values[0]), quote_text(values[1]), edit);
        }
    }
    difference
}
