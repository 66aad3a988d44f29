"""`readd_tag` changes a set whose edit kind the contract lacks."""

from support.rust import create_log_engine, run_rust_engine


def test_behavior(is_control: bool) -> None:
    create_log_engine(__file__)
    run_rust_engine(40, "--engine-option readd_tag=off" if is_control else "").expect_pass(
        symptom="the contract lacks change_set"
    )
