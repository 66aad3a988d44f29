"""A seed that takes down its worker together with the only store node never gets a verdict."""

import os
import signal

from support.engines import SMALL_SCENARIO, create_stdio_project
from support.farm import start_farm
from support.outcome import KnownFailure, wait_until
from support.pauses import add_pause, list_paused_engines
from support.processes import kill_descendants, list_descendants

IS_INTERMITTENT = True
# With several store nodes, seven losses give the verdict `attempts_exhausted`.
MAX_LOSS_COUNT = 10


def test_behavior(is_control: bool) -> None:
    create_stdio_project()
    add_pause()
    farm = start_farm()
    campaign = farm.submit_campaign("--engine engine --seed-count 1 --scenario", SMALL_SCENARIO)

    def has_verdict() -> bool:
        return farm.run_command(f"campaign status {campaign}", expected=(3, 4)).status == 3

    def run_worker() -> int:
        worker = farm.start_worker("worker")
        wait_until(lambda: list_paused_engines(worker) or has_verdict(), "an execution")
        return worker

    for _ in range(MAX_LOSS_COUNT):
        worker = run_worker()
        if has_verdict():
            return
        if is_control:
            processes = list_descendants(worker)
            os.kill(worker, signal.SIGKILL)
            for process in processes:
                process.send_signal(signal.SIGKILL)
        else:
            kill_descendants()
            farm.start_stores()
    raise KnownFailure(f"the seed has no verdict after {MAX_LOSS_COUNT} losses")
