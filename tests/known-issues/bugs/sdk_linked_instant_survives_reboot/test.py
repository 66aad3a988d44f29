"""A linked engine's `Instant` continues across a power loss, so an engine that relies on that
passes."""

from support.category import Category
from support.engines import run_engine
from support.files import insert_after, write_file
from support.rust import create_rust_template

CATEGORY = Category.WRONG_PASS
SCENARIO = """client_count = 2
edit_count = 20
duration = "1h"
swarm = false
crashes = { client_crash_count = 6, torn_write_probability = 1.0 }
"""
# The defect: a client assumes that no reading from before its start is in the future.
START_SOURCE = """
let instant = format!("{:?}", std::time::Instant::now());
let seconds = instant.split([' ', ',']).find_map(|word| word.parse::<i64>().ok());
let now = SECONDS;
if let Some(bytes) = context.get_value(b"time") {
    assert!(now >= serde_json::from_slice::<i64>(bytes)?);
}
context.put_value(b"time", &serde_json::to_vec(&now)?);
context.sync_blocking(syncsim::SyncScope::All);
"""


def test_behavior(is_control: bool) -> None:
    seconds = "context.get_monotonic_time().as_secs() as i64" if is_control else "seconds.unwrap()"
    create_rust_template(START_SOURCE.replace("SECONDS", seconds))
    insert_after("engine/src/journal.rs", '.scan_prefix(b"', "\\0")
    write_file("engine/scenario.toml", SCENARIO)
    run_engine(20, "--debug").expect_failure()
