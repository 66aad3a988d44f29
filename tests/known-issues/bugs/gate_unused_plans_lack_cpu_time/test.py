"""The timeline omits the CPU time of the plans that a judgement starts on other workers and then
does not use. With many idle workers, that can be a third of a campaign's CPU time."""

import contextlib
import os
from pathlib import Path

from support.category import Category
from support.commands import read_json
from support.farm import start_farm
from support.outcome import check_symptom
from support.processes import list_descendants

CATEGORY = Category.OTHER
# Which plans start early depends on real time.
IS_INTERMITTENT = True

BUG_OPTION = "--engine-option bug=ack_before_sync"
SCENARIO = "client_count = 40\nedit_count = 10000\n[crashes]\nclient_crash_count = 40\n"
MIN_REPORTED_FRACTION = 0.8


def measure_cpu_seconds(worker_ids: list[int]) -> float:
    """Returns the kernel's count for the workers, their descendants and their reaped children."""
    descendant_ids = [it.process_id for root in worker_ids for it in list_descendants(root)]
    tick_count = 0
    for process_id in worker_ids + descendant_ids:
        with contextlib.suppress(OSError):
            fields = Path(f"/proc/{process_id}/stat").read_text().rpartition(") ")[2].split()
            tick_count += sum(map(int, fields[11:15]))
    return tick_count / os.sysconf("SC_CLK_TCK")


def test_behavior(is_control: bool) -> None:
    Path("scenario.toml").write_text(SCENARIO)
    farm = start_farm()
    worker_ids = [farm.start_worker(f"worker-{index}") for index in range(1 if is_control else 8)]
    farm.run_command(
        "run --scenario quick --seed-count 60 --output-directory known", BUG_OPTION, expected=(1,)
    )
    initial_seconds = measure_cpu_seconds(worker_ids)
    farm.run_command(
        "run --scenario scenario.toml --seed-count 1 --output-directory output --timeout 25m",
        "--known-failures known --baseline known",
        BUG_OPTION,
    )
    used_seconds = measure_cpu_seconds(worker_ids) - initial_seconds
    reported_seconds = sum(
        entry["useful_seconds"] + entry["repeated_seconds"] + entry["lost_seconds"]
        for entry in read_json("output/summary.json")["timeline"]["cpu"]
    )
    check_symptom(
        f"the timeline has {reported_seconds:.1f} s of the workers' {used_seconds:.1f} s",
        reported_seconds < MIN_REPORTED_FRACTION * used_seconds,
    )
