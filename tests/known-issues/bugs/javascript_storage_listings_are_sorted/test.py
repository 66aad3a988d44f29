"""`localStorage` and OPFS list their names in ascending order, so an engine that forgets to sort
passes."""

from support.engines import create_javascript_project, run_engine


def test_behavior(is_control: bool) -> None:
    create_javascript_project(__file__)
    for variant in ["reversed"] if is_control else ["local_storage", "opfs"]:
        run_engine(30, f"--engine-option variant={variant}").expect_failure()
