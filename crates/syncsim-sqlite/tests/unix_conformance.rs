//! Random statements on several connections must have the same results on the simulated VFS as on
//! SQLite's `unix` VFS.

#[path = "../../syncsim/tests/runtime/script.rs"]
#[allow(dead_code)]
mod script;

use std::cell::Cell;
use std::collections::BTreeSet;
use std::path::Path;
use std::rc::Rc;
use std::time::Duration;

use rusqlite::types::Value;
use rusqlite::{Connection, OpenFlags};
use syncsim_core::random::RandomKey;

use self::script::{do_nothing, record_line, run_script};

const CONNECTION_COUNT: usize = 3;
const GROUP_COUNT: u64 = 24;
const GROUP_STEP_COUNT: u64 = 5;
/// A checkpoint behind its own read lock, a lock on an unmapped WAL index, and a deleted open file.
const REGRESSION_SEEDS: [u64; 3] = [518, 2079, 6970];
const REOPEN: &str = "reopen";
const TRUNCATE: &str = "PRAGMA wal_checkpoint(TRUNCATE)";
const STATEMENTS: [&str; 23] = [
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
    "PRAGMA locking_mode = NORMAL",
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

fn open_connection(path: &Path, vfs: &str, flags: OpenFlags) -> Rc<Connection> {
    let connection = Connection::open_with_flags_and_vfs(path, flags, vfs).unwrap();
    connection.busy_timeout(Duration::ZERO).unwrap();
    Rc::new(connection)
}

fn list_results(path: &Path, vfs: &str, seed: u64) -> Vec<String> {
    let default_flags = OpenFlags::default();
    let flag_choices = [
        default_flags,
        default_flags,
        default_flags | OpenFlags::SQLITE_OPEN_SHARED_CACHE,
        OpenFlags::SQLITE_OPEN_READ_ONLY,
    ];
    let mut connections =
        [(); CONNECTION_COUNT].map(|()| open_connection(path, vfs, default_flags));
    let journal_mode = ["wal", "wal", "truncate", "delete"][seed as usize % 4];
    let setup = format!("PRAGMA journal_mode = {journal_mode}; CREATE TABLE items (content)");
    assert_eq!(execute_statements(&connections[0], &setup), "[]");
    let statements = &STATEMENTS[..STATEMENTS.len() - if seed % 8 < 4 { 4 } else { 0 }];
    let mut results = Vec::new();
    for group in 0..GROUP_COUNT {
        let key = RandomKey(seed).derive(group);
        // Every third group runs while one connection has a query that it has not finished.
        let reader = Rc::clone(pick_choice(&connections, key));
        let mut query = (group % 3 == 2)
            .then(|| reader.prepare("SELECT * FROM sqlite_schema").ok())
            .flatten();
        let mut rows = query.as_mut().map(|query| query.raw_query());
        let has_cursor = rows.as_mut().is_some_and(|rows| rows.next().is_ok());
        for key in (0..GROUP_STEP_COUNT).map(|step| key.derive(step)) {
            let index = key.derive(0).draw_below(CONNECTION_COUNT as u64) as usize;
            let sql = *pick_choice(statements, key.derive(1));
            let result = if sql == REOPEN {
                let flags = *pick_choice(&flag_choices, key.derive(2));
                connections[index] = open_connection(path, vfs, flags);
                format!("{flags:?}")
            } else {
                execute_statements(&connections[index], sql)
            };
            results.push(format!("{index}: {sql}: {result}, cursor: {has_cursor}"));
        }
    }
    results
}

fn pick_choice<T>(choices: &[T], key: RandomKey) -> &T {
    &choices[key.draw_below(choices.len() as u64) as usize]
}

#[test]
fn locks_and_checkpoints_behave_as_on_the_unix_vfs() {
    let mut results = BTreeSet::new();
    for seed in (0..300).chain(REGRESSION_SEEDS) {
        // The syncs of a real disk would only make the test slow.
        let directory = tempfile::tempdir_in("/dev/shm")
            .or_else(|_| tempfile::tempdir())
            .unwrap();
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
        let log = run_script(vec![], client, do_nothing)
            .unwrap_or_else(|violation| panic!("seed {seed}: {}", violation.message));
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
