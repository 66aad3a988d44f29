"""`CLOCK_MONOTONIC` continues across a power loss, and has the same origin on all devices."""

from support.engines import create_process_project, run_engine
from support.files import replace_text

RATE_LIMIT_SOURCE = """def wait_for_next_attempt() -> None:
    # The defect: the stored deadline is invalid after a reboot.
    with contextlib.suppress(OSError, ValueError), open("next_attempt") as file:
        time.sleep(max(0, float(file.read()) - time.CLOCK()))
    with open("next_attempt", "w") as file:
        file.write(str(time.CLOCK() + 30))


def sync_forever() -> None:
    while True:
        wait_for_next_attempt()
"""


def test_behavior(is_control: bool) -> None:
    create_process_project(__file__)
    replace_text(
        "engine/client.py",
        "def sync_forever() -> None:\n    while True:\n",
        RATE_LIMIT_SOURCE.replace("CLOCK", "time" if is_control else "monotonic"),
    )
    run_engine(30).expect_failure()
