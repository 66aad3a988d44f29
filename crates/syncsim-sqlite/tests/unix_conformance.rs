//! Random statements on several connections must have the same results on the simulated VFS as on
//! SQLite's `unix` VFS.

#[path = "../../syncsim/tests/runtime/script.rs"]
#[allow(dead_code)]
mod script;

use std::cell::Cell;
use std::collections::BTreeSet;
use std::path::Path;
use std::time::Duration;

use rusqlite::types::Value;
use rusqlite::{Connection, OpenFlags};
use syncsim_core::random::RandomKey;

use self::script::{do_nothing, record_line, run_script};

const CONNECTION_COUNT: usize = 3;
const STEP_COUNT: u64 = 120;
const REOPEN: &str = "reopen";
const TRUNCATE: &str = "PRAGMA wal_checkpoint(TRUNCATE)";
const STATEMENTS: [&str; 22] = [
    REOPEN,
    "BEGIN",
    "BEGIN; SELECT count(*) FROM items",
    "BEGIN IMMEDIATE",
    "BEGIN EXCLUSIVE",
    "COMMIT",
    "COMMIT",
    "ROLLBACK",
    "SELECT count(*) FROM items",
    "INSERT INTO items VALUES (1)",
    "INSERT INTO items VALUES (zeroblob(30000))",
    "DELETE FROM items WHERE rowid % 2 = 0",
    "VACUUM",
    TRUNCATE,
    TRUNCATE,
    "PRAGMA wal_checkpoint(PASSIVE)",
    "PRAGMA wal_checkpoint(FULL)",
    "PRAGMA wal_checkpoint(RESTART)",
    "PRAGMA cache_size = 1",
    // The following ones are in half of the scripts, because they soon block most other statements.
    "PRAGMA locking_mode = EXCLUSIVE",
    "PRAGMA journal_mode = DELETE",
    "PRAGMA journal_mode = WAL",
];

/// Returns the first row of the last statement in `sql`, or the extended error code.
fn execute_statements(connection: &Connection, sql: &str) -> String {
    let mut results = sql.split("; ").map(|sql| {
        let mut statement = connection.prepare(sql)?;
        let column_count = statement.column_count();
        let mut rows = statement.query([])?;
        let values = rows.next()?.map(|row| {
            (0..column_count)
                .map(|index| row.get_unwrap::<_, Value>(index))
                .collect::<Vec<_>>()
        });
        rows.next()?;
        Ok::<_, rusqlite::Error>(values)
    });
    match results.try_fold(None, |_, result| result) {
        Ok(values) => format!("{:?}", values.unwrap_or_default()),
        Err(error) => format!(
            "error {:?}",
            error.sqlite_error().map(|error| error.extended_code)
        ),
    }
}

fn list_results(path: &Path, vfs: &str, seed: u64) -> Vec<String> {
    let open_connection = || {
        let connection =
            Connection::open_with_flags_and_vfs(path, OpenFlags::default(), vfs).unwrap();
        connection.busy_timeout(Duration::ZERO).unwrap();
        // The real disk's syncs would only make the test slow.
        execute_statements(&connection, "PRAGMA synchronous = OFF");
        connection
    };
    let mut connections = [(); CONNECTION_COUNT].map(|()| open_connection());
    let journal_mode = ["wal", "wal", "truncate", "delete"][seed as usize % 4];
    let setup = format!("PRAGMA journal_mode = {journal_mode}; CREATE TABLE items (content)");
    assert_eq!(execute_statements(&connections[0], &setup), "[]");
    let statement_count = STATEMENTS.len() - if seed % 8 < 4 { 3 } else { 0 };
    let execute_step = |step| {
        let key = RandomKey(seed).derive(step);
        let index = key.derive(0).draw_below(CONNECTION_COUNT as u64) as usize;
        let sql = STATEMENTS[key.derive(1).draw_below(statement_count as u64) as usize];
        if sql == REOPEN {
            connections[index] = open_connection();
            return format!("{index}: {sql}");
        }
        format!(
            "{index}: {sql}: {}",
            execute_statements(&connections[index], sql)
        )
    };
    (0..STEP_COUNT).map(execute_step).collect()
}

#[test]
fn locks_and_checkpoints_behave_as_on_the_unix_vfs() {
    let mut results = BTreeSet::new();
    for seed in 0..200 {
        let directory = tempfile::tempdir().unwrap();
        let expected = list_results(&directory.path().join("test.db"), "unix", seed);
        let has_started = Cell::new(false);
        let client = async move || {
            // The `recovery` oracle starts the client again.
            if has_started.replace(true) {
                return Ok(());
            }
            syncsim_sqlite::install()?;
            list_results(Path::new("test.db"), "syncsim", seed)
                .iter()
                .for_each(record_line);
            Ok(())
        };
        let log = run_script(vec![], client, do_nothing).unwrap();
        assert_eq!(log.len(), expected.len());
        for (index, (_, line)) in log.iter().enumerate() {
            assert_eq!(
                *line,
                expected[index],
                "seed {seed}, after {:#?}",
                &expected[..index]
            );
            results.insert(line["0: ".len()..].to_owned());
        }
    }
    // The scripts must reach a checkpoint that is busy, one that succeeds, and a stale snapshot.
    for prefix in [
        format!("{TRUNCATE}: [Integer(1)"),
        format!("{TRUNCATE}: [Integer(0), Integer(0)"),
        "INSERT INTO items VALUES (1): error Some(517)".to_owned(),
    ] {
        assert!(
            results.iter().any(|result| result.starts_with(&prefix)),
            "{prefix}"
        );
    }
}
