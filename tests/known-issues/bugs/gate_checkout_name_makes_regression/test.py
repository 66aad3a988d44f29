"""A known panic without a function name is not known in a checkout of another name."""

from support.checkouts import run_checkout
from support.outcome import check_outcome


def test_behavior(is_control: bool) -> None:
    run_checkout("notes")
    directory = "ci/notes" if is_control else "ci/workspace"
    result = run_checkout(directory, "--known-failures notes/output --baseline notes/output")
    line = result.find_line("^(?:Known problem|Regression|Problem) 1")
    check_outcome(line, is_correct=line.startswith("Known"), has_symptom="workspace/src" in line)
