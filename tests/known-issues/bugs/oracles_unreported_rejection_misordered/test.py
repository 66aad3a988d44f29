"""The project's correct design `validating` fails a seed of `quick`."""

from support.rust import create_correct_engine, run_rust_engine


def test_behavior(is_control: bool) -> None:
    create_correct_engine("notebook::NotebookModel")
    run_rust_engine(
        1, "--engine-option design=validating --first-seed", 0 if is_control else 8807230
    ).expect_pass(symptom="misordered_text")
