"""After a harmless change of timing, the gate can call an old bug a regression, and exit with 1
instead of 5: 3 of the 32,986 failures of two nights."""

from support.category import Category
from support.commands import REVIEW_STATUS, run_campaign
from support.outcome import check_outcome

CATEGORY = Category.WRONG_FAILURE
BUG_OPTION = (
    "--engine-option bug=backend_ack_before_write,compaction_deletes_snapshot,read_error_overwrites"
)


def test_behavior(is_control: bool) -> None:
    run_campaign(
        BUG_OPTION,
        "--scenario quick --seed-count 20",
        output_directory="baseline",
        shrinks_failures=True,
        expected=[1],
    )
    change_option = "" if is_control else "--engine-option protocol_change=longer_backoff"
    result = run_campaign(
        BUG_OPTION,
        change_option,
        "--scenario release --first-seed 9617495 --seed-count 1",
        "--known-failures baseline --baseline baseline",
        shrinks_failures=True,
    )
    check_outcome(
        f"exit status {result.status}, expected 0 or {REVIEW_STATUS}",
        is_correct=result.status in (0, REVIEW_STATUS),
        has_symptom=bool(result.find_line("^Regression 1: An edit is lost")),
    )
