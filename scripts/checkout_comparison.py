"""The command line of the scripts that compare the CPU time of executions between two checkouts."""

from __future__ import annotations

import argparse
import json
import os
import re
import shutil
import statistics
import subprocess
from collections import defaultdict
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from typing import Any

Cost = dict[str, Any]
SeedKey = tuple[str, str, int]

ROOT = Path(__file__).resolve().parent.parent
EXAMPLE = "crates/syncsim-executor/examples/seed_costs.rs"
PRESET_DIRECTORY = "crates/syncsim-generator/src/scenario/presets"
CLIENT_COUNTS = {"minimal": 2, "single-client": 1}
MINIMAL_SCENARIO = 'version = 1\nclient_count = {}\nedit_count = 1\nduration = "1s"\n'
STARTUP_EXECUTION_COUNT = 3
TIMEOUT_PATTERN = re.compile(r"exceeded its CPU timeout.*\(event (\d+),")
# Later runs get this multiple of the timeout, so that they reach their event limit.
TIMEOUT_FACTOR = 2


@dataclass(frozen=True)
class Benchmark:
    description: str
    output_directory: str
    """Relative to a checkout."""
    stacks: list[str]
    prepare_project: Callable[[Path, str], list[str]]
    """Returns the arguments of `syncsim build` for a checkout and a stack."""


def build_checkout(benchmark: Benchmark, checkout: Path, stacks: list[str]) -> None:
    if checkout != ROOT:
        shutil.copy(ROOT / EXAMPLE, checkout / EXAMPLE)
    targets = ["-p", "syncsim-cli", "-p", "syncsim-executor", "--bins", "--example", "seed_costs"]
    subprocess.run(["cargo", "build", "--quiet", "--release", *targets], cwd=checkout, check=True)
    directory = checkout / benchmark.output_directory
    directory.mkdir(exist_ok=True)
    for name, client_count in CLIENT_COUNTS.items():
        (directory / f"{name}.toml").write_text(MINIMAL_SCENARIO.format(client_count))

    def build_stack(stack: str) -> None:
        command = [
            "target/release/syncsim",
            "build",
            *benchmark.prepare_project(checkout, stack),
            f"--output={directory / stack}",
        ]
        subprocess.run(command, cwd=checkout, check=True)

    with ThreadPoolExecutor(len(stacks)) as pool:
        list(pool.map(build_stack, stacks))


def read_runs(benchmark: Benchmark, checkout: Path) -> list[list[Cost]]:
    path = checkout / benchmark.output_directory / "runs.jsonl"
    return [json.loads(line) for line in path.read_text().splitlines()] if path.exists() else []


def get_key(cost: Cost) -> SeedKey:
    return cost["stack"], cost["scenario"], cost["seed"]


def find_incomplete_seeds(benchmark: Benchmark, checkouts: list[Path]) -> set[SeedKey]:
    runs = [run for checkout in checkouts for run in read_runs(benchmark, checkout)]
    return {get_key(cost) for run in runs for cost in run if "error" in cost}


def convert_timeout(cost: Cost, timeout_seconds: int) -> Cost:
    """Turns an exceeded CPU timeout into the cost of the events before it."""
    match = TIMEOUT_PATTERN.search(cost.get("error", ""))
    if not match:
        return cost
    event_count = int(match[1])
    return {"cpu_seconds": timeout_seconds, "event_count": event_count, "event_limit": event_count}


def write_limited_scenario(source: Path, destination: Path, event_limit: int) -> Path:
    text = re.sub(r"(?m)^event_limit = .*$", "", source.read_text())
    destination.write_text(f"event_limit = {event_limit}\n{text}")
    return destination


def measure_checkout(benchmark: Benchmark, checkout: Path, arguments: argparse.Namespace) -> None:
    """Appends one run. A seed that has had an error in either checkout is not repeated."""
    directory = checkout / benchmark.output_directory
    presets = (arguments.presets or checkout).resolve()
    skipped = find_incomplete_seeds(benchmark, [checkout, presets])
    old_runs = read_runs(benchmark, presets)
    event_limits = {get_key(cost): cost.get("event_limit") for run in old_runs[:1] for cost in run}
    timeout_seconds = arguments.cpu_timeout * (TIMEOUT_FACTOR if old_runs else 1)
    seeds = range(arguments.first_seed, arguments.first_seed + arguments.seed_count)

    def run_executor(stack: str, jobs: Iterator[tuple[str, int]]) -> list[Cost]:
        command = [checkout / "target/release/examples/seed_costs", directory / stack]
        with subprocess.Popen(
            command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True
        ) as process:
            assert process.stdin and process.stdout
            requests, answers = process.stdin, process.stdout

            def execute_seed(scenario: str, seed: int) -> Cost:
                is_preset = scenario not in CLIENT_COUNTS
                path = (presets / PRESET_DIRECTORY if is_preset else directory) / f"{scenario}.toml"
                event_limit = event_limits.get((stack, scenario, seed))
                if event_limit:
                    limited_path = directory / f"{stack}-{scenario}-{seed}.toml"
                    path = write_limited_scenario(path, limited_path, event_limit)
                print(seed, timeout_seconds, path, file=requests, flush=True)
                cost = json.loads(answers.readline())
                return {
                    "stack": stack,
                    "scenario": scenario,
                    "seed": seed,
                    "event_limit": event_limit,
                    **(cost if old_runs else convert_timeout(cost, timeout_seconds)),
                }

            for _ in range(STARTUP_EXECUTION_COUNT):
                execute_seed("minimal", 0)
            return [execute_seed(*job) for job in jobs]

    runner_count = max(1, arguments.jobs // len(arguments.stacks))
    with ThreadPoolExecutor(arguments.jobs) as pool:
        futures = []
        for stack in arguments.stacks:
            jobs = [(name, seed) for name in arguments.scenarios for seed in seeds]
            queue = iter([job for job in jobs if (stack, *job) not in skipped])
            futures += [pool.submit(run_executor, stack, queue) for _ in range(runner_count)]
        costs = [cost for future in futures for cost in future.result()]
    with (directory / "runs.jsonl").open("a") as file:
        print(json.dumps(costs), file=file)


def list_differing_seeds(costs: list[Cost]) -> list[int]:
    """`costs` are those of one stack and scenario, in all runs of both checkouts."""
    hashes = defaultdict(set)
    for cost in costs:
        if "trace_hash" in cost:
            hashes[cost["seed"]].add(cost["trace_hash"])
    return sorted(seed for seed, values in hashes.items() if len(values) > 1)


def print_report(benchmark: Benchmark, checkouts: list[Path]) -> None:
    """Prints the mean of the seeds that both completed, as the median and range of the runs."""
    skipped = find_incomplete_seeds(benchmark, checkouts)
    rows: dict[tuple[str, str], list[list[list[Cost]]]] = defaultdict(lambda: [[], []])
    for index, checkout in enumerate(checkouts):
        for run in read_runs(benchmark, checkout):
            groups = defaultdict(list)
            for cost in run:
                if get_key(cost) not in skipped:
                    groups[cost["scenario"], cost["stack"]].append(cost)
            for key, costs in groups.items():
                rows[key][index].append(costs)
    print(
        "scenario, stack, seeds (limited); for each: seconds (range), MiB, events, passes; gain;",
        "seeds whose trace hashes differ",
    )
    gains = defaultdict(list)
    for (scenario, stack), versions in sorted(rows.items()):
        if not all(versions):
            continue
        columns, medians = [], []
        for runs in versions:
            means = [statistics.mean(cost["cpu_seconds"] for cost in costs) for costs in runs]
            medians.append(statistics.median(means))
            event_count = statistics.mean(cost["event_count"] for cost in runs[0])
            pass_count = sum(cost.get("has_passed", False) for cost in runs[0])
            seconds = f"{medians[-1]:.3g} ({min(means):.3g}-{max(means):.3g})"
            # A seed that exceeded the timeout has no peak.
            peaks = [cost["peak_mebibytes"] for cost in runs[-1] if "peak_mebibytes" in cost]
            seconds += f" {statistics.mean(peaks):.0f}" if peaks else " -"
            columns.append(f"{seconds} {event_count:.0f} {pass_count}")
        limited_count = sum(bool(cost["event_limit"]) for cost in versions[0][0])
        gains[scenario].append(medians[0] / medians[1])
        print(
            scenario,
            stack,
            f"{len(versions[0][0])} ({limited_count});",
            "; ".join(columns) + f"; {gains[scenario][-1]:.2f};",
            list_differing_seeds([cost for runs in versions for run in runs for cost in run]),
        )
    for scenario, values in gains.items():
        print(f"{scenario}: geometric mean {statistics.geometric_mean(values):.2f}")


def run_benchmark(benchmark: Benchmark) -> None:
    parser = argparse.ArgumentParser(
        description=benchmark.description, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("action", choices=["build", "measure", "report"])
    parser.add_argument(
        "checkouts", nargs="+", type=Path, help="one, or the old and the new one for `report`"
    )
    parser.add_argument("--stacks", nargs="+", choices=benchmark.stacks, default=benchmark.stacks)
    parser.add_argument("--scenarios", nargs="+", default=["release", "quick", "minimal"])
    parser.add_argument("--presets", type=Path, help="the checkout whose presets are used")
    parser.add_argument("--first-seed", type=int, default=9000)
    parser.add_argument("--seed-count", type=int, default=32)
    parser.add_argument("--cpu-timeout", type=int, default=300, help="in seconds")
    parser.add_argument("--jobs", type=int, default=os.cpu_count())
    arguments = parser.parse_args()
    checkouts = [path.resolve() for path in arguments.checkouts]
    if len(checkouts) != (2 if arguments.action == "report" else 1):
        parser.error(f"`{arguments.action}` got {len(checkouts)} checkouts")
    if arguments.action == "build":
        build_checkout(benchmark, checkouts[0], arguments.stacks)
    elif arguments.action == "measure":
        measure_checkout(benchmark, checkouts[0], arguments)
    else:
        print_report(benchmark, checkouts)
