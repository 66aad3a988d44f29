"""After 1,000 tasks in one handler, `setImmediate` callbacks run out of order."""

from support.engines import create_javascript_project, run_engine


def test_behavior(is_control: bool) -> None:
    create_javascript_project(__file__, "polling_engine", platform="node")
    run_engine(4, f"--engine-option variant={'control' if is_control else 'trigger'}").expect_pass(
        symptom=r"chunk \d+ is at index"
    )
