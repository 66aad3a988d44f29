"""Shared memory of the process host does not count towards `--memory-limit`."""

from support.engines import create_process_project, run_engine
from support.outcome import check_outcome

IS_INTERMITTENT = True


def test_behavior(is_control: bool) -> None:
    create_process_project(__file__)
    result = run_engine(
        1,
        f"--memory-limit 256 --engine-option mapping={'private' if is_control else 'shared'}",
        scenario="quick",
    )
    check_outcome(
        f"with 1,536 MiB in use under --memory-limit 256, the exit status is {result.status}",
        is_correct=bool(result.find_line("memory_limit")),
        has_symptom=result.status == 0,
    )
