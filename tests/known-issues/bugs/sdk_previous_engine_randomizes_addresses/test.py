"""Two Rust versions under `--previous-engine` run with randomized addresses of libc."""

from pathlib import Path

from support.commands import run_campaign, run_syncsim
from support.engines import SMALL_SCENARIO
from support.files import insert_after
from support.outcome import check_outcome
from support.rust import create_rust_template

SOURCE = """
unsafe extern "C" { fn qsort(); }
let address = format!("{:p}", qsort as *const ());
context.put_value(b"address", address.as_bytes());
"""


def test_behavior(is_control: bool) -> None:
    create_rust_template(SOURCE)
    insert_after("engine/src/journal.rs", '.scan_prefix(b"', "\\0")
    options = "--engine engine --debug" + ("" if is_control else " --previous-engine engine")
    run_campaign(
        options, "--seed-count 1 --execution-count 1 --scenario", SMALL_SCENARIO, expected=[0]
    )
    # The executions of one command are forks of one process.
    arguments = "replay --seed 0 --engine", *Path("output/builds").iterdir(), "--scenario"
    lines = {run_syncsim(*arguments, SMALL_SCENARIO).find_line("[Tt]race hash") for _ in range(2)}
    check_outcome(
        f"two replays print {lines}",
        is_correct=len(lines) == 1 and all(lines),
        has_symptom=len(lines) == 2,
    )
