"""The judgement of a small seed can take minutes, or exceed `--cpu-timeout` and leave the seed
unjudged, if a plan that the gate derives from it runs for much longer on the baseline."""

import shutil
from pathlib import Path

from support.category import Category
from support.commands import INCOMPLETE_STATUS, REVIEW_STATUS, run_campaign
from support.outcome import check_outcome

CATEGORY = Category.OTHER
CPU_TIMEOUT_OPTION = "--cpu-timeout 2s"


def test_behavior(is_control: bool) -> None:
    run_campaign(
        "--scenario quick --seed-count 60 --engine-option bug=ack_before_sync,duplicate_applied",
        CPU_TIMEOUT_OPTION,
        output_directory="baseline",
        shrinks_failures=True,
        expected=[1],
    )
    Path("known").mkdir()
    for seed in (4, 7, 49):
        shutil.copy(f"baseline/failures/{seed}.json", "known")
    result = run_campaign(
        f"--scenario quick --first-seed {267 if is_control else 268} --seed-count 1",
        "--engine-option bug=ack_before_sync,retry_after_close",
        "--known-failures known --baseline baseline",
        CPU_TIMEOUT_OPTION,
        shrinks_failures=True,
        expected=range(6),
    )
    check_outcome(
        f"exit status {result.status}, expected that of a judged seed",
        is_correct=result.status in (0, 1, REVIEW_STATUS),
        has_symptom=result.status == INCOMPLETE_STATUS and bool(result.find_line("CPU timeout")),
    )
