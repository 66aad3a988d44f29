//! The queries that the client and the backend share.

use rusqlite::{Connection, OptionalExtension, Params};
use syncsim::model::rows::Row;
use syncsim::{EngineResult, ItemId};

pub fn execute_statement(
    database: &Connection,
    sql: &str,
    parameters: impl Params,
) -> EngineResult<()> {
    database.prepare_cached(sql)?.execute(parameters)?;
    Ok(())
}

/// Returns `None` for a row that is unknown or deleted.
pub fn read_row(database: &Connection, id: ItemId) -> EngineResult<Option<Row>> {
    let mut query =
        database.prepare_cached("SELECT content FROM rows WHERE id = ? AND content IS NOT NULL")?;
    let content: Option<String> = query.query_row([id.0], |row| row.get(0)).optional()?;
    Ok(content.as_deref().map(serde_json::from_str).transpose()?)
}
