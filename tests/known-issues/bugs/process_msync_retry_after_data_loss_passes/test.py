"""`sync_with_data_loss` loses nothing of a mapped file, so repeating a failed `msync` passes."""

from support.engines import create_process_project, run_engine
from support.files import replace_text


def test_behavior(is_control: bool) -> None:
    create_process_project(__file__)
    replace_text("engine/server.py", "from journal import", "from mapped_journal import")
    run_engine(
        30, f"--engine-option sync_call={'fsync' if is_control else 'msync'}"
    ).expect_failure()
