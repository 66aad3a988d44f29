"""An endless loop with a system call is no `handler_timeout`, and holds a job for hours."""

from support.engines import create_process_project, run_engine
from support.files import insert_after
from support.outcome import check_symptom

IS_INTERMITTENT = True


def test_behavior(is_control: bool) -> None:
    create_process_project(__file__)
    # The defect: `recv` returns no bytes at the end of the data, so the loop never ends.
    if not is_control:
        insert_after(
            "engine/client.py",
            "            sync_until_disconnected(server)\n",
            "            while not server.recv(4096):\n                pass\n",
        )
    # The default CPU timeout is 2 h, and it doubles in each of the three attempts.
    result = run_engine(2, "--first-seed 2 --handler-timeout 1s --cpu-timeout 4s", scenario="quick")
    timeout = result.find_line("exceeded its CPU timeout")
    check_symptom(f"exit status {result.status}: {timeout}", bool(timeout))
