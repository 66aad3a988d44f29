"""A correct IndexedDB migration reads an empty store, and is blamed for the lost data."""

from support.engines import create_javascript_project, run_engine


def test_behavior(is_control: bool) -> None:
    create_javascript_project(__file__)
    run_engine(10, f"--engine-option variant={'control' if is_control else 'trigger'}").expect_pass(
        symptom="restarted_client_differs"
    )
