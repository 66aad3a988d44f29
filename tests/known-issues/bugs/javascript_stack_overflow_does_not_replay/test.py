"""A saved stack overflow of a JavaScript engine does not replay, even on the same machine."""

from support.engines import check_saved_failures, create_javascript_project, run_engine

IS_INTERMITTENT = True


def test_behavior(is_control: bool) -> None:
    create_javascript_project(__file__)
    run_engine(12, "--engine-option variant=control" if is_control else "")
    check_saved_failures()
