//! What SQLite shares inside a process must be shared inside one start of one node only. The choice
//! of the VFS is global to the process, so this file has one test.

#[path = "../../syncsim/tests/runtime/script.rs"]
mod script;

use rusqlite::Connection;
use syncsim::{VirtualDuration, runtime};
use syncsim_core::plan::{Action, UnsyncedWrites, action};

use self::script::{CLIENT, do_nothing, record_line, run_script};

#[test]
fn shared_database_belongs_to_one_start_of_one_node() {
    for uri in [
        "file:test.db?cache=shared",
        "file::memory:?cache=shared",
        "file:test?mode=memory&cache=shared",
        "file:/test?vfs=memdb",
        "file:/test?vfs=memdb&cache=shared",
    ] {
        let add_row = async move || {
            syncsim_sqlite::install()?;
            let writer = Connection::open(uri)?;
            writer.execute_batch(
                "PRAGMA synchronous = OFF; CREATE TABLE IF NOT EXISTS items (content);
                 INSERT INTO items VALUES (1)",
            )?;
            // A connection in a static is not closed by a crash.
            std::mem::forget(writer);
            // The other node runs before the second connection is opened.
            runtime::sleep(std::time::Duration::from_millis(1)).await;
            let reader = Connection::open(uri)?;
            let query = "SELECT count(*) FROM items";
            record_line(reader.query_row(query, [], |row| row.get::<_, i64>(0))?);
            do_nothing().await
        };
        let crash = Action::Crash(action::Crash {
            node: CLIENT,
            trigger: None,
            unsynced_writes: UnsyncedWrites::Lose,
            downtime: VirtualDuration::from_secs(1),
        });
        let log = run_script(vec![(1_000, crash)], add_row, add_row).unwrap();
        let row_counts: Vec<_> = log.iter().map(|(_, line)| line).collect();
        assert_eq!(row_counts, ["1", "1", "1"], "{uri}");
    }
}
