//! What the server and the client have in common.

use std::time::Duration;

use rusqlite::Connection;
use serde::{Deserialize, Serialize};

/// How long the server holds a pull for which it has no change.
pub const POLL_DURATION: Duration = Duration::from_secs(240);

/// One edit. `POST /push` takes a list of them.
#[derive(Serialize, Deserialize)]
pub struct Change {
    /// Unique among all clients, so that the server can ignore a repeated push.
    pub id: u32,
    pub notebook: u32,
    pub body: String,
}

/// The body of `POST /pull`. Its response lists the later changes, each with its sequence number.
#[derive(Serialize, Deserialize)]
pub struct Pull {
    pub notebooks: Vec<u32>,
    /// The last sequence number that the client has.
    pub cursor: i64,
}

/// Opens the database `path` in WAL mode, and applies `schema`.
pub fn open_database(path: &str, schema: &str) -> rusqlite::Result<Connection> {
    let database = Connection::open(path)?;
    let synchronous = std::env::var("SQLITE_SYNCHRONOUS").unwrap_or("full".into());
    database.pragma_update(None, "synchronous", synchronous)?;
    database.pragma_update(None, "journal_mode", "wal")?;
    // After a crash between a commit's write and its sync, SQLite shows the commit although a power
    // loss can still undo it. A checkpoint makes it durable before anyone relies on it.
    database.pragma_update(None, "wal_checkpoint", "full")?;
    database.execute_batch(schema)?;
    Ok(database)
}
