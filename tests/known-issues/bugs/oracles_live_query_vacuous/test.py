"""The project's correct design `live_query` gets `vacuous_execution`."""

from pathlib import Path

from support.rust import create_correct_engine, run_rust_engine


def test_behavior(is_control: bool) -> None:
    create_correct_engine("notebook::NotebookModel")
    option = f"--engine-option design={'rebase' if is_control else 'live_query'}"
    run_rust_engine(200, option, scenario=Path(__file__).with_name("scenario.toml")).expect_pass(
        symptom="vacuous_execution"
    )
