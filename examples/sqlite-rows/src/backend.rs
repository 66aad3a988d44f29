//! The backend: decides each mutation once, and returns the rows that changed.

use rusqlite::{Connection, OptionalExtension, params};
use syncsim::model::rows::RowEdit;
use syncsim::{EngineResult, ItemId, NotebookId, runtime};

use crate::database::{execute_statement, read_row};
use crate::protocol::{Mutation, RowChange, SyncRequest, SyncResponse};

/// A deleted row stays, with a null `content`, so that clients learn of the deletion.
pub const SCHEMA: &str = "
    CREATE TABLE IF NOT EXISTS rows (id INTEGER PRIMARY KEY, notebook, version, content);
    CREATE INDEX IF NOT EXISTS rows_by_version ON rows (version);
    CREATE TABLE IF NOT EXISTS decisions (mutation INTEGER PRIMARY KEY, is_accepted);";

pub async fn serve_clients(database: Connection, deduplicates_retries: bool) -> EngineResult<()> {
    runtime::serve_requests(async move |_, payload| {
        let request: SyncRequest = serde_json::from_slice(&payload)?;
        let transaction = database.unchecked_transaction()?;
        let mut are_accepted = Vec::new();
        for mutation in &request.mutations {
            let decision = find_decision(&database, mutation)?.filter(|_| deduplicates_retries);
            are_accepted.push(decision.map_or_else(|| apply_mutation(&database, mutation), Ok)?);
        }
        let response = SyncResponse {
            version: get_version(&database)?,
            are_accepted,
            changes: list_changes(&database, &request)?,
        };
        transaction.commit()?;
        Ok(serde_json::to_vec(&response)?)
    })
    .await
}

fn find_decision(database: &Connection, mutation: &Mutation) -> EngineResult<Option<bool>> {
    let mut query =
        database.prepare_cached("SELECT is_accepted FROM decisions WHERE mutation = ?")?;
    Ok(query
        .query_row([mutation.id], |row| row.get(0))
        .optional()?)
}

/// Returns whether the mutation is accepted.
fn apply_mutation(database: &Connection, mutation: &Mutation) -> EngineResult<bool> {
    let id = mutation.edit.get_row_id();
    let before = read_row(database, id)?;
    let is_accepted = match &mutation.edit {
        RowEdit::UpdateRow { column, .. } => (before.as_ref())
            .is_some_and(|row| row.columns.get(column) == mutation.expected_value.as_ref()),
        RowEdit::InsertRow { .. } | RowEdit::DeleteRow { .. } => true,
    };
    if is_accepted {
        let after = mutation.edit.apply_to(before);
        let content = after.as_ref().map(serde_json::to_string).transpose()?;
        let version = get_version(database)? + 1;
        execute_statement(
            database,
            "REPLACE INTO rows VALUES (?, ?, ?, ?)",
            params![id.0, mutation.notebook.0, version, content],
        )?;
    }
    execute_statement(
        database,
        "REPLACE INTO decisions VALUES (?, ?)",
        params![mutation.id, is_accepted],
    )?;
    Ok(is_accepted)
}

fn get_version(database: &Connection) -> EngineResult<i64> {
    let mut query = database.prepare_cached("SELECT coalesce(max(version), 0) FROM rows")?;
    Ok(query.query_row([], |row| row.get(0))?)
}

fn list_changes(database: &Connection, request: &SyncRequest) -> EngineResult<Vec<RowChange>> {
    let mut query =
        database.prepare_cached("SELECT notebook, id, content FROM rows WHERE version > ?")?;
    let mut rows = query.query([request.version])?;
    let mut changes = Vec::new();
    while let Some(row) = rows.next()? {
        let notebook = NotebookId(row.get(0)?);
        if request.notebooks.contains(&notebook) {
            changes.push(RowChange {
                notebook,
                row: ItemId(row.get(1)?),
                content: row.get(2)?,
            });
        }
    }
    Ok(changes)
}
