"""After a harmless change of the protocol, the gate can call a known bug with a new trigger a
regression, and exit with 1 instead of 5."""

from support.category import Category
from support.commands import REVIEW_STATUS, run_campaign
from support.outcome import check_outcome

CATEGORY = Category.WRONG_FAILURE
OPTIONS = "--scenario quick --engine-option bug=duplicate_applied"


def test_behavior(is_control: bool) -> None:
    run_campaign(
        OPTIONS, "--seed-count 20", output_directory="baseline", shrinks_failures=True, expected=[1]
    )
    change = "" if is_control else "--engine-option protocol_change=initial_heartbeat"
    result = run_campaign(
        OPTIONS,
        change,
        "--first-seed 860649231939 --seed-count 4 --known-failures baseline --baseline baseline",
        shrinks_failures=True,
    )
    # Without the change, the build is the baseline, so nothing may need review.
    expected_statuses = [0] if is_control else [0, REVIEW_STATUS]
    check_outcome(
        f"exit status {result.status}, expected one of {expected_statuses}",
        is_correct=result.status in expected_statuses,
        has_symptom=bool(result.find_line("^Regression 1: ")),
    )
