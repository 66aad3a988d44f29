//! SQLite on the simulated VFS.

#[path = "../../syncsim/tests/runtime/script.rs"]
mod script;

use std::time::Duration;

use rusqlite::{Connection, ErrorCode};
use syncsim::{EngineResult, VirtualDuration, runtime};
use syncsim_core::plan::{Action, CrashTrigger, EffectKind, UnsyncedWrites, action};
use syncsim_core::random::RandomKey;

use self::script::{CLIENT, do_nothing, record_line, run_script};

const JOURNAL_MODES: [&str; 3] = ["wal", "truncate", "delete"];

fn open_database(journal_mode: &str) -> EngineResult<Connection> {
    syncsim_sqlite::install()?;
    let database = Connection::open("test.db")?;
    database.pragma_update(None, "journal_mode", journal_mode)?;
    database.execute_batch("CREATE TABLE IF NOT EXISTS items (content)")?;
    Ok(database)
}

fn query_text(database: &Connection, expression: &str) -> EngineResult<String> {
    let query = format!("SELECT CAST(({expression}) AS TEXT)");
    Ok(database.query_row(&query, [], |row| row.get(0))?)
}

fn list_lines(
    steps: Vec<(u64, Action)>,
    start_client: impl AsyncFn() -> EngineResult<()> + 'static,
) -> Vec<String> {
    let log = run_script(steps, start_client, do_nothing).unwrap();
    log.into_iter().map(|(_, line)| line).collect()
}

/// Records the row count and the integrity at each start, then commits 5 pages and checkpoints.
async fn commit_large_transaction(journal_mode: &str) -> EngineResult<()> {
    let database = open_database(journal_mode)?;
    let row_count = query_text(&database, "SELECT count(*) FROM items")?;
    let integrity = query_text(&database, "SELECT * FROM pragma_integrity_check")?;
    record_line(format!("{row_count} {integrity}"));
    runtime::sleep(Duration::from_secs(2)).await;
    database.execute_batch(
        "INSERT INTO items SELECT randomblob(4000) FROM json_each('[1, 2, 3, 4, 5]');
         PRAGMA wal_checkpoint(TRUNCATE);",
    )?;
    // The connection stays open, so that the crash also drops it.
    std::future::pending().await
}

#[test]
fn transaction_is_atomic_at_every_storage_operation() {
    for journal_mode in JOURNAL_MODES {
        for unsynced_writes in [
            UnsyncedWrites::Lose,
            UnsyncedWrites::Keep,
            UnsyncedWrites::Tear,
        ] {
            // Without a crash there is only one start, which ends the search.
            let mut recovered_states: Vec<_> = (1..)
                .map_while(|count| {
                    let crash = Action::Crash(action::Crash {
                        node: CLIENT,
                        trigger: Some(CrashTrigger {
                            after_effect: EffectKind::Storage,
                            count,
                        }),
                        unsynced_writes,
                        downtime: VirtualDuration::from_secs(1),
                    });
                    let client = async move || commit_large_transaction(journal_mode).await;
                    list_lines(vec![(1_000, crash)], client).into_iter().nth(1)
                })
                .collect();
            assert!(
                recovered_states.len() > 10,
                "{journal_mode}: {recovered_states:?}"
            );
            recovered_states.sort();
            recovered_states.dedup();
            // In this mode the commit is the deletion of the journal, which SQLite does not sync.
            let may_roll_back = journal_mode == "delete" && recovered_states == ["0 ok"];
            assert!(
                may_roll_back || recovered_states == ["0 ok", "5 ok"],
                "{journal_mode}, {unsynced_writes:?}: {recovered_states:?}"
            );
        }
    }
}

#[test]
fn directory_sync_makes_the_commit_durable_but_not_the_key_value_store() {
    let client = async || {
        let database = open_database("delete")?;
        let has_value = runtime::with_context(|context| context.get_value(b"key").is_some());
        let row_count = query_text(&database, "SELECT count(*) FROM items")?;
        record_line(format!("{row_count} {has_value}"));
        runtime::with_context(|context| context.put_value(b"key", b"unsynced"));
        database.execute_batch("PRAGMA synchronous = EXTRA; INSERT INTO items VALUES (1)")?;
        std::future::pending().await
    };
    let crash = Action::Crash(action::Crash {
        node: CLIENT,
        trigger: None,
        unsynced_writes: UnsyncedWrites::Lose,
        downtime: VirtualDuration::from_secs(1),
    });
    assert_eq!(
        list_lines(vec![(1_000, crash)], client),
        ["0 false", "1 false"]
    );
}

#[test]
fn connections_of_one_node_lock_each_other_out() {
    for journal_mode in JOURNAL_MODES {
        let client = async move || {
            let writer = open_database(journal_mode)?;
            let other = open_database(journal_mode)?;
            writer.execute_batch("BEGIN IMMEDIATE; INSERT INTO items VALUES (1)")?;
            let error = other.execute_batch("BEGIN IMMEDIATE").unwrap_err();
            assert_eq!(error.sqlite_error_code(), Some(ErrorCode::DatabaseBusy));
            other.execute_batch("BEGIN")?;
            record_line(query_text(&other, "SELECT count(*) FROM items")?);
            // Only a WAL lets a writer commit during a read, which keeps its snapshot.
            assert_eq!(
                writer.execute_batch("COMMIT").is_ok(),
                journal_mode == "wal"
            );
            record_line(query_text(&other, "SELECT count(*) FROM items")?);
            other.execute_batch("COMMIT")?;
            if !writer.is_autocommit() {
                writer.execute_batch("COMMIT")?;
            }
            record_line(query_text(&other, "SELECT count(*) FROM items")?);
            Ok(())
        };
        assert_eq!(
            list_lines(vec![], client),
            ["0", "0", "1"],
            "{journal_mode}"
        );
    }
}

#[test]
fn nodes_have_separate_files_and_locks() {
    let hold_lock = async || {
        let database = open_database("wal")?;
        database.execute_batch("INSERT INTO items VALUES (1); BEGIN IMMEDIATE")?;
        record_line(query_text(&database, "SELECT count(*) FROM items")?);
        std::future::pending().await
    };
    let log = run_script(vec![], hold_lock, hold_lock).unwrap();
    assert_eq!(log, [(0, "1".into()), (0, "1".into())]);
}

#[test]
fn clock_is_the_nodes_wall_clock() {
    let client = async || {
        let database = open_database("wal")?;
        runtime::sleep(Duration::from_secs(50)).await;
        let seconds = runtime::with_context(|context| context.get_wall_clock().as_secs());
        record_line(query_text(&database, "unixepoch('now')")? == seconds.to_string());
        Ok(())
    };
    assert_eq!(list_lines(vec![], client), ["true"]);
}

#[test]
fn temporary_files_are_deleted_on_close() {
    let client = async || {
        let database = open_database("delete")?;
        database.execute_batch(
            "PRAGMA temp_store = FILE; PRAGMA temp.cache_size = 1;
             CREATE TEMP TABLE large AS SELECT zeroblob(1000000); VACUUM;",
        )?;
        record_line(runtime::storage::list_files().await.len() > 1);
        drop(database);
        record_line(runtime::storage::list_files().await.join(" "));
        Ok(())
    };
    assert_eq!(list_lines(vec![], client), ["true", "test.db"]);
}

#[test]
fn install_outside_a_node_is_an_error() {
    let message = syncsim_sqlite::install().unwrap_err().to_string();
    assert!(message.contains("needs a running node"), "{message}");
}

/// Records the number of the recovered commit, and then that of each commit that has returned.
async fn commit_repeatedly(journal_mode: &str, synchronous: &str) -> EngineResult<()> {
    record_line("start");
    let database = open_database(journal_mode)?;
    database.pragma_update(None, "synchronous", synchronous)?;
    database.pragma_update(None, "wal_autocheckpoint", 20)?;
    assert_eq!(
        query_text(&database, "SELECT * FROM pragma_integrity_check")?,
        "ok"
    );
    let recovered: u32 =
        query_text(&database, "SELECT coalesce(max(rowid), 0) FROM items")?.parse()?;
    for number in recovered..recovered + 30 {
        // The timer fires only after the syncs of the previous commit.
        runtime::sleep(Duration::from_millis(100)).await;
        record_line(number);
        database.execute_batch(&format!(
            "BEGIN; INSERT INTO items VALUES (randomblob({number} * 997 % 9000));
             DELETE FROM items WHERE rowid < {number} - 8; COMMIT"
        ))?;
    }
    std::future::pending().await
}

/// Returns true if no commit is lost in one power loss for each of `modes`, which `key` aims.
fn keeps_commits(
    journal_mode: &'static str,
    synchronous: &'static str,
    modes: &[UnsyncedWrites],
    key: RandomKey,
) -> bool {
    let steps = (1..).zip(modes).map(|(index, &unsynced_writes)| {
        let key = key.derive(index);
        let crash = Action::Crash(action::Crash {
            node: CLIENT,
            trigger: Some(CrashTrigger {
                after_effect: EffectKind::Storage,
                count: 1 + key.derive(0).draw_below(25) as u32,
            }),
            unsynced_writes,
            downtime: VirtualDuration::from_millis(10),
        });
        (index * 2_000 + key.draw_below(400), crash)
    });
    let lines = list_lines(steps.collect(), async move || {
        commit_repeatedly(journal_mode, synchronous).await
    });
    let starts = Vec::from_iter(lines.split(|line| line == "start").skip(1));
    assert_eq!(starts.len(), modes.len() + 1, "each power loss happens");
    (starts.concat().iter()).is_sorted_by_key(|line| line.parse::<u32>().unwrap())
}

/// `SYNCSIM_POWER_LOSS_COUNT` sets the number of power losses for each journal mode.
#[test]
fn commits_are_lost_only_without_syncs() {
    use UnsyncedWrites::{KeepPrefix, Lose, Tear};
    let count = std::env::var("SYNCSIM_POWER_LOSS_COUNT").map_or(400, |text| text.parse().unwrap());
    let modes = [Lose, KeepPrefix, Tear, Tear].repeat(10);
    // `extra` is `full` with a sync of the journal's deletion, which is the commit.
    for (journal_mode, synchronous) in [("wal", "full"), ("truncate", "full"), ("delete", "extra")]
    {
        for key in (0..count / modes.len() as u64).map(RandomKey) {
            assert!(
                keeps_commits(journal_mode, synchronous, &modes, key),
                "{journal_mode}, {key:?}"
            );
        }
        assert!(
            !keeps_commits(journal_mode, "off", &[Lose], RandomKey(0)),
            "{journal_mode}"
        );
    }
}

#[test]
fn crash_releases_the_locks_and_the_index_of_a_leaked_connection() {
    for journal_mode in JOURNAL_MODES {
        let client = async move || {
            let database = open_database(journal_mode)?;
            record_line(query_text(&database, "SELECT count(*) FROM items")?);
            database.execute_batch("PRAGMA synchronous = OFF; INSERT INTO items VALUES (1)")?;
            database.execute_batch("BEGIN EXCLUSIVE; INSERT INTO items VALUES (2)")?;
            std::mem::forget(database);
            Ok(())
        };
        let crash = Action::Crash(action::Crash {
            node: CLIENT,
            trigger: None,
            unsynced_writes: UnsyncedWrites::Lose,
            downtime: VirtualDuration::from_secs(1),
        });
        let lines = list_lines(vec![(1_000, crash)], client);
        assert_eq!(lines, ["0", "0"], "{journal_mode}");
    }
}
