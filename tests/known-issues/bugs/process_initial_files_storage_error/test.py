"""`initial_files` with the fault `storage_error` gives a correct engine harness errors."""

from support.engines import create_process_project, run_engine
from support.files import append_text


def test_behavior(is_control: bool) -> None:
    create_process_project(__file__)
    if not is_control:
        append_text(
            "engine/syncsim.toml", 'initial_files = { "/data/settings.txt" = "settings.txt" }\n'
        )
    run_engine(20).expect_pass(symptom="the process host cannot start")
