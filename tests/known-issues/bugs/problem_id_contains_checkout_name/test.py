"""A panic's kind and problem ID depend on the name of the checkout's directory."""

from support.checkouts import run_checkout
from support.commands import read_json
from support.outcome import check_symptom


def test_behavior(is_control: bool) -> None:
    problem_ids = []
    for directory in ["notes", "ci/notes" if is_control else "ci/workspace"]:
        run_checkout(directory)
        problem_ids.append(read_json(f"{directory}/output/summary.json")["problems"][0]["id"])
    check_symptom(f"the problem IDs are {problem_ids}", problem_ids[0] != problem_ids[1])
