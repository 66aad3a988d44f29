//! Runs SQLite on the simulated files of syncsim.
//!
//! Call [`install`] when a node starts, then use SQLite as usual:
//!
//! ```no_run
//! fn open_database() -> syncsim::EngineResult<rusqlite::Connection> {
//!     syncsim_sqlite::install()?;
//!     let database = rusqlite::Connection::open("notes.db")?;
//!     database.execute_batch("PRAGMA journal_mode = WAL; PRAGMA synchronous = FULL;")?;
//!     Ok(database)
//! }
//! ```
//!
//! Every read, write and sync goes to the running node's disk, so a crash can fall between any two
//! of them. `random()` and `'now'` come from the node's randomness and wall clock.
//!
//! SQLite finds the node through [`syncsim::ambient`]. In an `AsyncEngine` that is automatic, and a
//! sans-I/O node wraps its SQLite calls in `NodeScope::enter`. Anywhere else, which includes the
//! inside of a `with_context` closure, file operations fail with `SQLITE_IOERR`.

#[allow(unsafe_code)]
mod ffi;
mod file;
mod lock;
mod shared_memory;

use std::cell::Cell;

use syncsim::{EngineError, EngineResult, ambient};

#[derive(Default)]
struct IsInstalled(Cell<bool>);

/// Makes the simulated VFS the default, and from now on reseeds SQLite's process-global random
/// number generator for each handler of the running node. Repeating it does nothing.
pub fn install() -> EngineResult<()> {
    let is_installed = ambient::try_get_node_local::<IsInstalled>().ok_or_else(|| {
        EngineError::new(
            "`crate::install` needs a running node: call it when a client or the backend \
             starts, and in a sans-I/O node inside `NodeScope::enter`",
        )
    })?;
    if !is_installed.0.replace(true) {
        ffi::initialize_library().map_err(|code| {
            EngineError::new(format!("`sqlite3_initialize` failed with code {code}"))
        })?;
        switch_to_running_node();
        ambient::add_entry_hook(switch_to_running_node);
    }
    Ok(())
}

/// Replaces the process-global state of SQLite by that of the running node.
fn switch_to_running_node() {
    ffi::select_node_vfs();
    ffi::reset_randomness();
}
