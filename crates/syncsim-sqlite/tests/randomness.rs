//! SQLite's random number generator is process-global, so this test has a process of its own.

#[path = "../../syncsim/tests/runtime/script.rs"]
#[allow(dead_code, reason = "the other tests use the rest")]
mod script;

use std::time::Duration;

use syncsim::{EngineResult, runtime};

use self::script::{do_nothing, record_line, run_script};

/// Draws one random number each second, and records it if `is_recorded` is set.
async fn draw_numbers(is_recorded: bool) -> EngineResult<()> {
    syncsim_sqlite::install()?;
    let database = rusqlite::Connection::open_in_memory()?;
    for _ in 0..3 {
        let number: i64 = database.query_row("SELECT random()", [], |row| row.get(0))?;
        if is_recorded {
            record_line(number);
        }
        runtime::sleep(Duration::from_secs(1)).await;
    }
    Ok(())
}

#[test]
fn random_numbers_of_a_node_do_not_depend_on_other_nodes() {
    let client = async || draw_numbers(true).await;
    let alone = run_script(vec![], client, do_nothing).unwrap();
    let with_backend = run_script(vec![], client, async || draw_numbers(false).await).unwrap();
    assert_eq!(alone, with_backend);
    assert!(
        alone[0].1 != alone[1].1 && alone[1].1 != alone[2].1,
        "{alone:?}"
    );
}
