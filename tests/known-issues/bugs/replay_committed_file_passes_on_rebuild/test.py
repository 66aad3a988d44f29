"""`replay` and `TestRunner` pass a committed failure file if a change of timing moves its bug
beyond 64 variants of its plan: 2 of 228 replays after a change of the protocol.

failure.json is from the reference engine with `bug=duplicate_applied`.
"""

from pathlib import Path

from support.category import Category
from support.commands import run_syncsim

CATEGORY = Category.WRONG_PASS
# The plan depends on the timing of retries, which any change of the core or the engine can move.
IS_INTERMITTENT = True


def test_behavior(is_control: bool) -> None:
    change = "" if is_control else "--engine-option protocol_change=initial_heartbeat"
    path = Path(__file__).with_name("failure.json")
    run_syncsim("replay", path, "--engine reference", change, expected=(0, 1)).expect_failure()
