"""A seed's second execution runs on the first one's machine if the other is busy for 5 s."""

import signal
import time

from support.commands import read_json
from support.engines import SMALL_SCENARIO, create_stdio_project
from support.farm import start_farm
from support.outcome import check_symptom, wait_until
from support.pauses import add_pause, list_paused_engines

IS_INTERMITTENT = True
OPTIONS = "--engine engine --handler-timeout 10m --seed-count 1 --scenario"


def test_behavior(is_control: bool) -> None:
    create_stdio_project()
    add_pause()
    farm = start_farm()
    busy_worker = farm.start_worker("busy")
    farm.submit_campaign(OPTIONS, SMALL_SCENARIO, "--execution-count 1 --first-seed 1")
    wait_until(lambda: list_paused_engines(busy_worker), "the busy machine's execution")
    idle_worker = farm.start_worker("idle")
    campaign = farm.submit_campaign(OPTIONS, SMALL_SCENARIO)
    wait_until(lambda: list_paused_engines(idle_worker), "the seed's first execution")
    waiter = farm.start_command(f"campaign wait {campaign} --timeout 20m")
    busy_deadline = time.monotonic() + (0 if is_control else 60)
    while waiter.poll() is None:
        for worker in [idle_worker] + [busy_worker] * (time.monotonic() >= busy_deadline):
            for engine in list_paused_engines(worker):
                engine.send_signal(signal.SIGUSR1)
        time.sleep(0.05)
    farm.run_command(f"campaign export {campaign} --output-directory output")
    machines = read_json("output/machines.jsonl")["machines"]
    check_symptom(f"the seed has run on {machines}", len(set(map(str, machines))) == 1)
