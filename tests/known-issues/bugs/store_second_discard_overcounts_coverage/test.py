"""A second discard in a campaign of store version 3 overcounts `checked_edit_count`."""

import os
import signal
import time
from pathlib import Path

from support.commands import read_json, run_syncsim
from support.engines import SMALL_SCENARIO
from support.farm import Farm
from support.outcome import check_symptom
from support.releases import select_programs

# The assignment of seeds to machines depends on real time.
IS_INTERMITTENT = True


def kill_process(process_id: int) -> None:
    os.kill(process_id, signal.SIGKILL)
    os.waitpid(process_id, 0)


def read_edit_count(farm: Farm, campaign: int, output_directory: str) -> int:
    farm.run_command("campaign wait --timeout 5m", campaign)
    farm.run_command("campaign export --output-directory", output_directory, campaign)
    return int(read_json(f"{output_directory}/summary.json")["coverage"]["checked_edit_count"])


def test_behavior(is_control: bool) -> None:
    store_arguments = "store --config farm/store-1/store.toml"
    with select_programs(is_released=not is_control):
        farm = Farm()
        store = farm.start_process("initial-store", store_arguments)
        workers = {name: farm.start_worker(name) for name in ("a", "b")}
        campaign = farm.submit_campaign("--seed-count 20 --scenario", SMALL_SCENARIO)
        expected_count = read_edit_count(farm, campaign, "initial")
    kill_process(store)
    farm.start_stores()
    while not is_control and "protocol version 4" not in Path("store-1.log").read_text():
        time.sleep(0.1)
    edit_counts = []
    for name, process_id in workers.items():
        kill_process(process_id)
        farm.start_worker(f"{name}-replacement")
        run_syncsim("farm discard-results farm --machine", name)
        edit_counts.append(read_edit_count(farm, campaign, f"without-{name}"))
    check_symptom(
        f"checked_edit_count is {edit_counts} after the discards, and was {expected_count}",
        edit_counts[-1] > expected_count,
    )
