"""The engines, scenarios and seeds that campaigns draw from, and their undisturbed results."""

import json
import random
import shutil
from dataclasses import dataclass
from functools import partial
from pathlib import Path

from .engine.process import CRASHING_BEHAVIORS, WRONG_BEHAVIORS
from .history import Json
from .program import run_syncsim

PROJECT_DIRECTORY = Path(__file__).parent
BUGS = "ack_before_sync,arrival_order_tiebreak,duplicate_applied,batch_acknowledged_once"
CONTAINED_LEAKS = "wall_clock,entropy,hash_order,address,global_state"
MIXED_BEHAVIORS = ",".join(("correct",) * 6 + WRONG_BEHAVIORS + CRASHING_BEHAVIORS)
# These have no baseline. No two executions of `uncontained` are equal; those of `flaky` may be.
NONDETERMINISTIC_WORKLOADS = ("uncontained", "flaky")
NONDETERMINISM = "harness_error:nondeterminism"
# Starts the name of each workload that a released `syncsim` submits.
RELEASED_PREFIX = "released_"
# A shorter run is a smoke test, which omits the slowest workloads, probes and procedures.
MIN_FULL_RUN_SECONDS = 60


@dataclass(frozen=True)
class Workload:
    """`options` select the engine and the scenario. Every campaign runs a part of `seeds`.

    `weight` is the workload's share of the ordinary teams' campaigns. `program` is the `syncsim`
    that submits it, if that is not the audited one. Only a costly workload has `shrink_counts`,
    from which its campaigns draw `max_shrink_count`. `is_replicated` selects the model of
    concurrent edits.
    """

    name: str
    options: tuple[str, ...]
    seeds: range
    weight: int
    max_seed_count: int = 60
    shrink_counts: tuple[int, ...] = ()
    uses_audit_engine: bool = False
    is_replicated: bool = False
    program: Path | None = None


def build_audit_engine(path: Path, salt: str = "") -> None:
    """Each `salt` gives another build with the same behavior."""
    options = ("--engine-option", f"behaviors={MIXED_BEHAVIORS}", "--engine-option", f"salt={salt}")
    run_syncsim("build", PROJECT_DIRECTORY, "--output", path, *options)


def select_scenario(name: str) -> tuple[str, str]:
    return "--scenario", str(PROJECT_DIRECTORY / f"scenarios/{name}.toml")


def _select_reference_engine(*options: str) -> tuple[str, ...]:
    return "--scenario", "quick", *(f"--engine-option={option}" for option in options)


def _select_audit_engine(build_file: Path, behaviors: str) -> tuple[str, ...]:
    engine = ("--engine", str(build_file), f"--engine-option=behaviors={behaviors}")
    return *engine, *select_scenario("engine")


def create_workloads(seed: int, duration_seconds: float, build_file: Path) -> dict[str, Workload]:
    first_seed = random.Random(f"workloads {seed}").randrange(2**64 - 10_000)
    seed_count = min(max(int(duration_seconds * 5), 200), 4000)
    seeds = range(first_seed, first_seed + seed_count)
    few_seeds = seeds[: seed_count // 5]
    reference, audit = _select_reference_engine, partial(_select_audit_engine, build_file)
    contained = reference("bug=retry_loop,snapshot_omits_gap", f"leak={CONTAINED_LEAKS}")
    memory_limit = (*select_scenario("memory_limit"), "--memory-limit=16")
    looping = (*audit("correct,correct,loop"), "--cpu-timeout=500ms")
    hanging = (*audit("loop"), "--handler-timeout=300ms")
    leaking = (*audit("correct"), "--engine-option=enabled_check=leaked_state")
    unsaved = (*audit("correct"), "--engine-option=enabled_check=impossible_acknowledgement")
    confined = (*audit("correct"), f"--engine-option=private_file={build_file.absolute()}")
    workloads = [
        Workload("correct", reference(), seeds, 6),
        Workload("buggy", reference(f"bug={BUGS}"), seeds, 6),
        Workload("slow", select_scenario("slow"), seeds[:200], 0),
        Workload("contained", contained, seeds, 2),
        Workload("panicking", reference("bug=retry_after_close"), few_seeds, 1, 20),
        Workload("trapped", reference("leak=thread"), few_seeds, 1, 20),
        Workload("uncontained", (*reference("leak=entropy"), "--containment=off"), seeds, 2, 20),
        Workload("event_limit", select_scenario("event_limit"), few_seeds, 1, 20),
        Workload("memory_limit", memory_limit, few_seeds[:100], 1, 5),
        Workload("mutated", audit(MIXED_BEHAVIORS), few_seeds, 2, 10, uses_audit_engine=True),
        Workload("flaky", audit("flaky"), few_seeds, 2, 5, uses_audit_engine=True),
        Workload("looping", looping, seeds[: seed_count // 100], 1, 2, uses_audit_engine=True),
        Workload("hanging", hanging, seeds[:2], 1, 1, uses_audit_engine=True),
        Workload("leaking", leaking, seeds[:10], 1, 3, uses_audit_engine=True),
        Workload("unsaved", unsaved, seeds[:10], 1, 3, uses_audit_engine=True),
        Workload("confined", confined, seeds[:5], 1, 1, uses_audit_engine=True),
    ]
    if duration_seconds >= MIN_FULL_RUN_SECONDS:
        large = ("--scenario", "release", f"--engine-option=bug={BUGS}")
        workloads.append(Workload("large_correct", large[:2], seeds[:60], 1, 3, (0, 1)))
        workloads.append(Workload("large_buggy", large, seeds[:60], 1, 3, (0, 1)))
    return {workload.name: workload for workload in workloads}


def run_baseline(workload: Workload, directory: Path) -> None:
    """Runs all seeds on a farm without faults, and adds the verdicts to those in `directory`."""
    output_directory = directory / f"baseline-{workload.name}"
    run_syncsim(
        *("run", *workload.options, "--output-directory", output_directory, "--jobs", 4),
        *("--first-seed", workload.seeds.start, "--seed-count", len(workload.seeds)),
        *("--execution-count", 1, "--max-shrink-count", 0),
        expected_statuses=(0, 1, 3),
        program=workload.program,
    )
    with open(f"{output_directory}.jsonl", "a") as file:
        file.write((output_directory / "verdicts.jsonl").read_text())
    shutil.rmtree(output_directory)


def format_verdict(outcome: str, line: Json) -> str:
    """Joins `outcome` with the `oracle` or `reason` of `line`."""
    return ":".join(filter(None, (outcome, line.get("oracle"), line.get("reason"))))


def read_verdicts(path: Path) -> list[tuple[int, str, str]]:
    """Returns the seed, verdict and trace hash of each line of a verdicts.jsonl."""
    return [
        (int(line["seed"]), format_verdict(line["verdict"], line), line["trace_hash"])
        for line in map(json.loads, path.read_text().splitlines())
    ]


def read_baselines(directory: Path) -> dict[str, dict[int, tuple[str, str]]]:
    return {
        path.stem.removeprefix("baseline-"): {
            seed: (verdict, trace_hash) for seed, verdict, trace_hash in read_verdicts(path)
        }
        for path in directory.glob("baseline-*.jsonl")
    }
