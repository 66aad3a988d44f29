"""The gate exits with 0 for a new bug that needs the trigger of a known one, unless another
seed shows it."""

from support.category import Category
from support.commands import run_campaign
from support.files import accept_problems

CATEGORY = Category.WRONG_PASS
OPTIONS = "--scenario quick --first-seed 632929106170 --seed-count 20 --engine-option"


def test_behavior(is_control: bool) -> None:
    run_campaign(
        "--scenario quick --seed-count 100 --engine-option bug=retry_after_close",
        output_directory="baseline",
        shrinks_failures=True,
        expected=[1],
    )
    accept_problems("baseline")
    run_campaign(OPTIONS, "bug=move_cycle", output_directory="alone", expected=[1])
    bugs = "bug=move_cycle" if is_control else "bug=retry_after_close,move_cycle"
    result = run_campaign(
        OPTIONS, bugs, "--known-failures known-failures --baseline baseline", shrinks_failures=True
    )
    result.expect_status(1, symptom="only known failures")
