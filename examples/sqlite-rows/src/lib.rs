//! An async, server-authoritative sync engine on SQLite and request/response.
//!
//! A client shows the backend's rows with its own pending mutations replayed on top. The backend
//! applies each mutation once, and rejects an update whose column has changed since its author saw
//! it.
//!
//! | Engine option | Effect |
//! | --- | --- |
//! | `synchronous=full\|off` | SQLite's `synchronous` pragma. `off` loses acknowledged edits. |
//! | `journal_mode=wal\|truncate` | SQLite's `journal_mode` pragma. |
//! | `bug=retry_not_deduplicated` | After a lost response the backend applies a mutation again. |

mod backend;
mod client;
mod database;
mod protocol;

use rusqlite::Connection;
use rusqlite::config::DbConfig;
use syncsim::model::rows::RowModel;
use syncsim::runtime::AsyncEngine;
use syncsim::{
    BackendConfig, ClientConfig, Contract, EditKind, EngineError, EngineOptions, EngineResult,
    FaultKind,
};

/// After a process crash, SQLite recovers commits from the page cache without syncing them, and a
/// power loss would undo them. The commit of this write syncs them before anything is read.
const COUNT_START: &str = "
    CREATE TABLE IF NOT EXISTS starts (id INTEGER PRIMARY KEY, count);
    INSERT INTO starts VALUES (0, 1) ON CONFLICT DO UPDATE SET count = count + 1;";

pub struct SqliteRows {
    synchronous: String,
    journal_mode: String,
    deduplicates_retries: bool,
}

impl SqliteRows {
    fn open_database(&self, schema: &str) -> EngineResult<Connection> {
        syncsim_sqlite::install()?;
        let database = Connection::open("rows.db")?;
        // A connection closes after a storage error. If a failed sync has dropped frames of the WAL, a
        // checkpoint would then copy the older frames in their place into the database.
        database.set_db_config(DbConfig::SQLITE_DBCONFIG_NO_CKPT_ON_CLOSE, true)?;
        database.pragma_update(None, "synchronous", &self.synchronous)?;
        // `pragma_update` stops at the first row, before the commit, and would hide its error.
        let pragma = format!("PRAGMA journal_mode = {}", self.journal_mode);
        (database.prepare(&pragma)?.query_map([], |_| Ok(()))?).collect::<Result<(), _>>()?;
        database.execute_batch(&format!("BEGIN; {schema} {COUNT_START} COMMIT;"))?;
        Ok(database)
    }
}

impl AsyncEngine for SqliteRows {
    type Model = RowModel;
    type Client = client::Client;

    fn configure(options: &EngineOptions) -> EngineResult<Self> {
        let mut engine = Self {
            synchronous: "full".into(),
            journal_mode: "wal".into(),
            deduplicates_retries: true,
        };
        for (key, value) in options {
            match (key.as_str(), value.to_lowercase().as_str()) {
                ("synchronous", "full" | "off") => engine.synchronous.clone_from(value),
                ("journal_mode", "wal" | "truncate") => engine.journal_mode.clone_from(value),
                ("bug", "retry_not_deduplicated") => engine.deduplicates_retries = false,
                _ => {
                    return Err(EngineError::new(format!(
                        "unknown engine option {key}={value}; use synchronous=full|off, \
                         journal_mode=wal|truncate or bug=retry_not_deduplicated"
                    )));
                }
            }
        }
        Ok(engine)
    }

    fn get_contract(&self) -> Contract {
        Contract {
            edit_kinds: EditKind::ROW_KINDS.into(),
            rejects_edits: true,
            // Every error of SQLite ends the process, whose next start recovers the database.
            exits_on_storage_error: true,
            survived_faults: (FaultKind::ALL.into_iter())
                .chain([FaultKind::StorageError, FaultKind::Eviction, FaultKind::Tab])
                .collect(),
            ..Contract::default()
        }
    }

    async fn start_client(&self, config: ClientConfig) -> EngineResult<client::Client> {
        let database = self.open_database(client::SCHEMA)?;
        Ok(client::Client::start(database, config.notebooks))
    }

    async fn run_backend(&self, _: BackendConfig) -> EngineResult<()> {
        let database = self.open_database(backend::SCHEMA)?;
        backend::serve_clients(database, self.deduplicates_retries).await
    }
}
