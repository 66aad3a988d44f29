"""A committed failure file passes if a change of timing moves its bug beyond all variants.

failure.json is from the reference engine with `bug=duplicate_applied`.
"""

from pathlib import Path

from support.commands import run_syncsim

# The plan depends on the timing of retries, which any change of the core or the engine can move.
IS_INTERMITTENT = True


def test_behavior(is_control: bool) -> None:
    change = "" if is_control else "--engine-option protocol_change=initial_heartbeat"
    path = Path(__file__).with_name("failure.json")
    run_syncsim("replay", path, "--engine reference", change, expected=(0, 1)).expect_failure()
