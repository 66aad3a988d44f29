"""A process-shared mutex never wakes a waiter in another tab, so LMDB hangs."""

from support.engines import create_process_project, run_engine
from support.files import insert_after, replace_text


def test_behavior(is_control: bool) -> None:
    create_process_project(__file__, "sqlite_tabs")
    insert_after("engine/client.py", "import time\n", "from shared_mutex import hold_writer_lock\n")
    replace_text(
        "engine/client.py",
        'lock:\n        database.execute("BEGIN',
        'lock, hold_writer_lock():\n        database.execute("BEGIN',
    )
    run_engine(
        20, f"--engine-option writer_lock={'flock' if is_control else 'mutex'}", scenario="quick"
    ).expect_pass(symptom="did not complete within")
