"""The documented way to accept a regression leaves the nightly job failing."""

import shutil
from pathlib import Path

from support.commands import read_json, run_campaign
from support.outcome import check_symptom


def run_night(night: int, options: str) -> bool:
    """Commits each new problem's file. Returns whether one had an already committed symptom."""
    directory = f"night-{night}"
    run_campaign(
        "--scenario quick --engine-option bug=ack_before_sync --seed-count 1000",
        f"--first-seed {night}000000 --execution-count 1 {options}",
        output_directory=directory,
        shrinks_failures=True,
        expected=(0, 1),
    )
    accepted_symptoms = {
        (member["oracle"], member["kind"])
        for path in Path("known").iterdir()
        for member in read_json(path)["problem_members"]
    }
    problems = [
        problem
        for problem in read_json(f"{directory}/summary.json")["problems"]
        if not problem["is_known"]
    ]
    for problem in problems:
        shutil.copy(Path(directory, problem["failure_file"]), "known")
    return any((problem["oracle"], problem["kind"]) in accepted_symptoms for problem in problems)


def test_behavior(is_control: bool) -> None:
    Path("known").mkdir()
    run_night(1, "")
    options = "--known-failures known" + (" --baseline night-1" if is_control else "")
    has_false_alarm = any(run_night(night, options) for night in range(2, 5))
    check_symptom(
        f"a later night fails for an accepted symptom: {has_false_alarm}", has_false_alarm
    )
