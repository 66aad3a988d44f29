"""A correct list engine with delayed reads fails about 3% of `quick`."""

from support.rust import create_log_engine, run_rust_engine


def test_behavior(is_control: bool) -> None:
    create_log_engine(__file__)
    run_rust_engine(150, "--engine-option reads=optimistic" if is_control else "").expect_pass(
        symptom="misordered_list|own_edit_missing"
    )
