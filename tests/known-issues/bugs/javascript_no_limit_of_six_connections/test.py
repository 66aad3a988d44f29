"""A client with one `EventSource` for each notebook passes, and never sends an edit in Chromium."""

from support.engines import create_javascript_project, run_engine


def test_behavior(is_control: bool) -> None:
    create_javascript_project(__file__)
    # Chromium sends no further request while six event streams to one origin are open.
    result = run_engine(6, f"--engine-option variant={'control' if is_control else 'trigger'}")
    result.expect_status(0 if is_control else 1, symptom="^PASS")
