"""The project's correct design `client_reset` fails after three restores of the backend."""

from pathlib import Path

from support.files import copy_directory, replace_text
from support.rust import create_correct_engine, run_rust_engine


def test_behavior(is_control: bool) -> None:
    create_correct_engine("rows::RowModel")
    copy_directory(Path(__file__).parent, ".")
    if is_control:
        replace_text("scenario.toml", "restore_count = 6", "restore_count = 2")
    run_rust_engine(
        40, "--engine-option design=client_reset --first-seed 240", scenario="scenario.toml"
    ).expect_pass(symptom="rejected_edit")
