"""`node.storage.put` never throws, so a TypeScript engine that catches storage errors fails
`engine_error`."""

from support.engines import create_javascript_project, run_engine


def test_behavior(is_control: bool) -> None:
    create_javascript_project(__file__)
    run_engine(30, "--engine-option variant=control" if is_control else "").expect_pass(
        symptom="unhandled_storage_error"
    )
