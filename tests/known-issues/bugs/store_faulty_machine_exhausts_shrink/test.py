"""A machine that kills its executions uses all attempts of a shrink while a healthy one is busy."""

import json
import signal
import time

from support.engines import SMALL_SCENARIO, create_stdio_project
from support.farm import start_farm
from support.outcome import check_outcome, wait_until
from support.pauses import add_pause, list_paused_engines

IS_INTERMITTENT = True
OPTIONS = "--engine engine --handler-timeout 10m --seed-count 1 --scenario"
SEED_EXECUTION_COUNT = 2
BUSY_SECONDS = 60


def test_behavior(is_control: bool) -> None:
    create_stdio_project()
    add_pause()
    farm = start_farm()
    healthy_worker = farm.start_worker("healthy")
    farm.submit_campaign(OPTIONS, SMALL_SCENARIO, "--execution-count 1")
    wait_until(lambda: list_paused_engines(healthy_worker), "the healthy machine's execution")
    faulty_worker = farm.start_worker("faulty")
    campaign = farm.submit_campaign(OPTIONS, SMALL_SCENARIO, "--engine-option defect=error")
    waiter = farm.start_command(f"campaign wait {campaign} --timeout 20m")
    busy_deadline = time.monotonic() + BUSY_SECONDS
    engine_ids = set()
    while waiter.poll() is None:
        for engine in list_paused_engines(faulty_worker):
            engine_ids.add(engine.process_id)
            is_killed = len(engine_ids) > SEED_EXECUTION_COUNT and not is_control
            engine.send_signal(signal.SIGKILL if is_killed else signal.SIGUSR1)
        if time.monotonic() > busy_deadline:
            for engine in list_paused_engines(healthy_worker):
                engine.send_signal(signal.SIGUSR1)
        time.sleep(0.05)
    status = farm.run_command(f"campaign status {campaign} --json", expected=[1])
    counts = json.loads(status.stdout)
    check_outcome(
        f"{counts['shrunk_count']} failures are shrunk after {counts['attempt_count']} attempts",
        is_correct=counts["shrunk_count"] == 1,
        has_symptom=counts["fail_count"] == 1,
    )
