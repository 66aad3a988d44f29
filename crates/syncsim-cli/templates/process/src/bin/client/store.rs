//! The client's database: the server's log, and the client's own changes that are not in it yet.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use protocol::{Change, open_database};
use rusqlite::{Connection, params};
use syncsim_driver::model::rows::{Row, RowEdit};
use syncsim_driver::{EditId, EngineResult, ItemId, NotebookId};

/// `sequence` is null until the change has come back from the server.
const SCHEMA: &str = "CREATE TABLE IF NOT EXISTS changes (
    position INTEGER PRIMARY KEY, id INTEGER UNIQUE, notebook INTEGER, body TEXT, sequence INTEGER,
    item INTEGER);
    CREATE INDEX IF NOT EXISTS changes_by_item ON changes (notebook, item);
    CREATE INDEX IF NOT EXISTS changes_by_sequence ON changes (sequence)";

pub struct Store(Connection);

impl Store {
    pub fn open() -> EngineResult<Self> {
        Ok(Self(open_database("client.db", SCHEMA)?))
    }

    /// Returns once the edit is durable.
    pub fn add_edit(&self, notebook: NotebookId, id: EditId, edit: &RowEdit) -> EngineResult<()> {
        self.0
            .prepare_cached("INSERT INTO changes VALUES (NULL, ?, ?, ?, NULL, ?)")?
            .execute(params![
                id.0,
                notebook.0,
                serde_json::to_string(edit)?,
                edit.get_row_id().0
            ])?;
        Ok(())
    }

    /// Applies the server's log, and then the unconfirmed changes, for the rows with `ids`.
    pub fn read_rows(
        &self,
        notebook: NotebookId,
        ids: RangeInclusive<u32>,
    ) -> EngineResult<Vec<(ItemId, Row)>> {
        let mut statement = self.0.prepare_cached(
            "SELECT body FROM changes WHERE notebook = ? AND item BETWEEN ? AND ?
             ORDER BY sequence NULLS LAST, position",
        )?;
        let mut rows = BTreeMap::new();
        for body in statement.query_map([notebook.0, *ids.start(), *ids.end()], |row| {
            row.get::<_, String>(0)
        })? {
            let edit: RowEdit = serde_json::from_str(&body?)?;
            let id = edit.get_row_id();
            let row = edit.apply_to(rows.remove(&id));
            rows.extend(row.map(|row| (id, row)));
        }
        Ok(rows.into_iter().collect())
    }

    /// Returns the unconfirmed changes after `position`, each with its own.
    pub fn list_unconfirmed(&self, position: i64) -> EngineResult<Vec<(i64, Change)>> {
        let mut statement = self.0.prepare_cached(
            "SELECT * FROM changes WHERE position > ? AND sequence IS NULL ORDER BY position",
        )?;
        let rows = statement.query_map([position], |row| {
            let change = Change {
                id: row.get("id")?,
                notebook: row.get("notebook")?,
                body: row.get("body")?,
            };
            Ok((row.get("position")?, change))
        })?;
        Ok(rows.collect::<Result<_, _>>()?)
    }

    pub fn get_cursor(&self) -> EngineResult<i64> {
        let query = "SELECT coalesce(max(sequence), 0) FROM changes";
        Ok(self
            .0
            .prepare_cached(query)?
            .query_row([], |row| row.get(0))?)
    }

    /// Stores a part of the server's log, which also moves the cursor.
    pub fn add_confirmed(&mut self, changes: &[(i64, Change)]) -> EngineResult<()> {
        let transaction = self.0.transaction()?;
        for (sequence, change) in changes {
            let item = serde_json::from_str::<RowEdit>(&change.body)?.get_row_id();
            transaction
                .prepare_cached(
                    "INSERT INTO changes VALUES (NULL, ?, ?, ?, ?, ?)
                     ON CONFLICT (id) DO UPDATE SET sequence = excluded.sequence",
                )?
                .execute(params![
                    change.id,
                    change.notebook,
                    change.body,
                    sequence,
                    item.0
                ])?;
        }
        Ok(transaction.commit()?)
    }
}
