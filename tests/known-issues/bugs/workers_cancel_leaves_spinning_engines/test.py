"""A canceled lease leaves a hanging engine behind a shell script spinning forever."""

import os

from support.engines import SMALL_SCENARIO, create_stdio_project
from support.farm import start_farm
from support.files import write_file
from support.outcome import KnownFailure, poll_until, wait_until
from support.processes import list_descendants

IS_INTERMITTENT = True


def count_spinning_engines() -> int:
    processes = list_descendants(os.getpid())
    return sum(
        process.name == "python3" and process.cpu_seconds >= 0.5 and not process.is_zombie
        for process in processes
    )


def test_behavior(is_control: bool) -> None:
    farm = start_farm()
    create_stdio_project('while request["type"] == "apply_edit": pass', command="sh data/start.sh")
    write_file("engine/data/start.sh", f"{'exec ' if is_control else ''}python3 engine.py\n")
    farm.start_worker("machine-1", 2)
    # The runner's own cleanup races with its SIGKILL, so one cancellation may leave nothing.
    for _ in range(12):
        campaign_id = farm.submit_campaign(
            "--engine engine --seed-count 4 --scenario", SMALL_SCENARIO
        )
        wait_until(lambda: count_spinning_engines() == 2, "two engines in their loop")
        farm.run_command("campaign cancel", campaign_id)
        if not poll_until(lambda: count_spinning_engines() == 0, 10):
            raise KnownFailure(
                f"{count_spinning_engines()} engines spin 10 s after the cancellation"
            )
