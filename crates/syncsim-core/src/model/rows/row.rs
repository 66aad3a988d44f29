//! The state and the edits that an engine implements for the row model.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::id::ItemId;

/// The columns of every row. Each holds text and is never null.
pub const COLUMN_NAMES: [&str; 4] = ["name", "status", "owner", "comment"];

/// A row as its user sees it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Row {
    /// One value for each of [`COLUMN_NAMES`]. Each column is a register.
    pub columns: BTreeMap<String, String>,
}

/// A user's edit. The row of an update or a deletion is visible on the client, unless the contract
/// has `delete_absent`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case", deny_unknown_fields)]
pub enum RowEdit {
    /// `columns` has a value for each of [`COLUMN_NAMES`]. Each `row` is inserted once, unless the
    /// contract has `recreate_item`.
    InsertRow {
        /// The ID of the new row.
        row: ItemId,
        /// Its values, by column name.
        columns: BTreeMap<String, String>,
    },
    /// Replaces one value.
    UpdateRow {
        /// The row to change.
        row: ItemId,
        /// One of [`COLUMN_NAMES`].
        column: String,
        /// The new value.
        value: String,
    },
    /// Deletes a row.
    DeleteRow {
        /// The row to delete.
        row: ItemId,
    },
}

impl RowEdit {
    /// Returns the row that this edit concerns.
    pub fn get_row_id(&self) -> ItemId {
        match self {
            Self::InsertRow { row, .. } | Self::UpdateRow { row, .. } | Self::DeleteRow { row } => {
                *row
            }
        }
    }

    /// Returns the result of this edit on the author's version of its row. `None` is a row that
    /// does not exist.
    pub fn apply_to(&self, before: Option<Row>) -> Option<Row> {
        match self {
            Self::InsertRow { columns, .. } => Some(Row {
                columns: columns.clone(),
            }),
            Self::UpdateRow { column, value, .. } => before.map(|mut row| {
                row.columns.insert(column.clone(), value.clone());
                row
            }),
            Self::DeleteRow { .. } => None,
        }
    }
}
