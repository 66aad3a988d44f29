"""A schema's counter of 0 differs from one that is left out."""

from support.rust import create_log_engine, run_rust_engine


def test_behavior(is_control: bool) -> None:
    create_log_engine(__file__)
    run_rust_engine(40, "--engine-option zero=omitted" if is_control else "").expect_pass(
        symptom="different_states"
    )
