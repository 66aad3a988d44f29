"""A failure that rests on a coincidence which no random sample repeats can keep thousands of
steps, after its shrink has used the whole budget."""

from support.category import Category
from support.commands import read_json, run_campaign
from support.outcome import check_outcome

CATEGORY = Category.OTHER
# It depends on the timing of one seed.
IS_INTERMITTENT = True
MAX_STEP_COUNT = 36


def test_behavior(is_control: bool) -> None:
    seed = 9040945 if is_control else 9014488
    run_campaign(
        "--scenario release --engine-option bug=backend_ack_before_write,"
        "compaction_deletes_snapshot,read_error_overwrites",
        f"--engine-option protocol_change=longer_backoff --first-seed {seed} --seed-count 1",
        shrinks_failures=True,
        expected=[1],
    )
    shrunk_failure = read_json(f"output/failures/{seed}.json")["shrunk_failure"]
    step_count = len(shrunk_failure["steps"])
    check_outcome(
        f"{step_count} steps, expected at most {MAX_STEP_COUNT}",
        is_correct=step_count <= MAX_STEP_COUNT,
        has_symptom=shrunk_failure["status"] == "partial",
    )
