"""The gate exits with 1 for an unchanged build with its own failure files."""

import shutil

from support.commands import run_campaign
from support.files import accept_problems

OPTIONS = "--scenario quick --seed-count 200 --engine-option bug=stale_connection_state"
GATE_OPTIONS = "--known-failures known-failures"


def test_behavior(is_control: bool) -> None:
    run_campaign(OPTIONS, output_directory="first", shrinks_failures=True, expected=[1])
    accept_problems("first")
    if is_control:
        run_campaign(OPTIONS, GATE_OPTIONS, output_directory="second", shrinks_failures=True)
        shutil.copytree("second/masked_failures", "known-failures", dirs_exist_ok=True)
    result = run_campaign(OPTIONS, GATE_OPTIONS, shrinks_failures=True)
    result.expect_pass(symptom="replay output/masked_failures/")
