"""The engines, scenarios and seeds that campaigns draw from, and their undisturbed results."""

import json
import random
import shutil
from dataclasses import dataclass
from pathlib import Path

from .program import run_syncsim

BUGS = "ack_before_sync,arrival_order_tiebreak,duplicate_applied,batch_acknowledged_once"


@dataclass(frozen=True)
class Workload:
    """`options` select the engine and the scenario. Every campaign runs a part of `seeds`."""

    name: str
    options: tuple[str, ...]
    seeds: range


def create_workloads(seed: int, duration_seconds: float) -> dict[str, Workload]:
    first_seed = random.Random(f"workloads {seed}").randrange(2**64 - 10_000)
    seed_count = min(max(int(duration_seconds * 5), 200), 4000)
    seeds = range(first_seed, first_seed + seed_count)
    slow_scenario = Path(__file__).with_name("slow_scenario.toml")
    workloads = [
        Workload("correct", ("--scenario", "quick"), seeds),
        Workload("buggy", ("--scenario", "quick", "--engine-option", f"bug={BUGS}"), seeds),
        Workload("slow", ("--scenario", str(slow_scenario)), seeds[:200]),
    ]
    return {workload.name: workload for workload in workloads}


def run_baseline(workload: Workload, directory: Path) -> None:
    """Runs all seeds on a farm without faults, and saves the verdicts in `directory`."""
    output_directory = directory / f"baseline-{workload.name}"
    run_syncsim(
        *("run", *workload.options, "--output-directory", output_directory, "--jobs", 4),
        *("--first-seed", workload.seeds.start, "--seed-count", len(workload.seeds)),
        *("--execution-count", 1, "--max-shrink-count", 0),
        expected_statuses=(1,) if workload.name == "buggy" else (0,),
    )
    (output_directory / "verdicts.jsonl").rename(f"{output_directory}.jsonl")
    shutil.rmtree(output_directory)


def read_baselines(directory: Path) -> dict[str, dict[int, tuple[str, str]]]:
    baselines: dict[str, dict[int, tuple[str, str]]] = {}
    for path in directory.glob("baseline-*.jsonl"):
        baseline = baselines[path.stem.removeprefix("baseline-")] = {}
        for line in map(json.loads, path.read_text().splitlines()):
            verdict = f"fail:{line['oracle']}" if line["verdict"] == "fail" else line["verdict"]
            baseline[int(line["seed"])] = (verdict, line["trace_hash"])
    return baselines
