"""Custom states that differ in the first of two equal keys pass `convergence`."""

from support.engines import run_set_engine


def test_behavior(is_control: bool) -> None:
    run_set_engine('"x":NODE,"y":0' if is_control else '"x":NODE,"x":0').expect_failure()
