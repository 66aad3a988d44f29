"""The gate accepts a new bug with a known symptom if the same commit changes the timing."""

from support.engines import TYPESCRIPT_SOURCE
from support.files import replace_text
from support.gate import create_baseline, create_gate_project, run_gate

# The known bug needs an update in the first third of a period, and the new one in the last.
DEFECT = """const phase = Math.floor(performance.now() / 1000) % 3;
if (edit.kind === "update_row" && [0].includes(phase)) throw new Error("the row is locked");"""


def test_behavior(is_control: bool) -> None:
    create_gate_project(DEFECT)
    create_baseline()
    # The change of timing moves the known bug to the second third.
    replace_text(TYPESCRIPT_SOURCE, "[0].includes", f"[{0 if is_control else 1}, 2].includes")
    if not is_control:
        replace_text(
            TYPESCRIPT_SOURCE, "SYNC_INTERVAL_MILLIS = 60_000", "SYNC_INTERVAL_MILLIS = 61_000"
        )
    run_gate().expect_status(1, symptom="only known failures")
