"""`setInterval` of `node:timers/promises` keeps yielding after its signal is aborted."""

from support.engines import create_javascript_project, run_engine


def test_behavior(is_control: bool) -> None:
    create_javascript_project(__file__, "polling_engine", platform="node")
    run_engine(4, f"--engine-option variant={'control' if is_control else 'trigger'}").expect_pass(
        symptom="reading 'poll'"
    )
