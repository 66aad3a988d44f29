"""The project's correct design `waiting_edits` fails about 1 seed of `quick` in 4,500."""

from support.rust import create_correct_engine, run_rust_engine


def test_behavior(is_control: bool) -> None:
    create_correct_engine("rows::RowModel")
    run_rust_engine(
        1, "--engine-option design=waiting_edits --first-seed", 0 if is_control else 9902125
    ).expect_pass(symptom="state_changed")
