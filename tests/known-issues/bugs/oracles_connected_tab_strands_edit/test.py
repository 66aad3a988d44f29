"""A connected tab that ignores the outbox of a closed one passes, as do 7 reference mutants."""

import shutil
from pathlib import Path

from support.engines import create_stdio_project, run_engine


def test_behavior(is_control: bool) -> None:
    create_stdio_project()
    shutil.copy(Path(__file__).with_name("engine.py"), "engine")
    # The control ignores that outbox after a reconnect too.
    triggers = "start_client" if is_control else "start_client,connection_opened"
    run_engine(40, f"--engine-option load_triggers={triggers}", scenario="quick").expect_failure()
