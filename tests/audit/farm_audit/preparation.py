"""Records what needs no farm under faults: baselines, traces and standalone probes."""

import os
from collections.abc import Callable, Iterable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from functools import partial
from pathlib import Path

from .build_repair import probe_build_repair
from .concurrent_traces import judge_trace
from .evidence import Evidence
from .history import Export, History, Probe
from .scheduling_probes import probe_scheduling
from .shared_slots import probe_shared_slots
from .standalone_probes import probe_comparison, probe_local_run, probe_single_store
from .traces import read_trace, summarize_trace
from .workloads import MIN_FULL_RUN_SECONDS, NONDETERMINISTIC_WORKLOADS, Workload, run_baseline

# The share of each workload's seeds that is traced. All seeds of a replicated engine are.
TRACED_SHARES = {"mutated": 1.0, "correct": 0.05, "buggy": 0.05, "contained": 0.025}


def extend_baselines(workloads: dict[str, Workload], history: History, directory: Path) -> None:
    """Adds the seeds that the farm has appended beyond those of each workload."""
    names = history.get_workloads()
    ends = {name: workload.seeds.stop for name, workload in workloads.items()}
    for call in history.select_answered_calls("list_verdicts"):
        name = names[call.arguments["campaign"]]
        ends[name] = max([ends[name], *(seed + 1 for seed, _, _, _ in call.answer[-1:])])
    for name, workload in workloads.items():
        if seeds := range(workload.seeds.stop, ends[name]):
            run_baseline(replace(workload, seeds=seeds), directory)


def record_undisturbed_runs(
    workloads: dict[str, Workload], evidence: Evidence, duration_seconds: float
) -> None:
    def append_events(events: Iterable[Probe | Export]) -> None:
        for event in events:
            if isinstance(event, Probe):
                evidence.probes.append(event)
            else:
                evidence.exports.append(event)

    def append_trace(workload: Workload, seed: int) -> None:
        name, events = workload.name, read_trace(workload, seed)
        evidence.traces.append(summarize_trace(name, seed, events, workload.uses_audit_engine))
        if workload.is_replicated:
            evidence.judgments.append(judge_trace(name, seed, events))

    directory = evidence.directory
    tasks: list[Callable[[], None]] = [
        partial(run_baseline, workload, directory)
        for workload in reversed(workloads.values())
        if workload.name not in NONDETERMINISTIC_WORKLOADS
    ]
    tasks.append(partial(append_events, probe_local_run(workloads["buggy"], directory / "run")))
    tasks.append(partial(append_events, probe_single_store(directory / "single-store")))
    tasks.append(partial(append_events, probe_shared_slots(workloads, directory / "shared-slots")))
    if duration_seconds >= MIN_FULL_RUN_SECONDS:
        tasks.append(partial(append_events, probe_build_repair(evidence)))
        tasks.append(partial(append_events, probe_scheduling(workloads, directory / "scheduling")))
        tasks.append(partial(append_events, probe_comparison(workloads, directory / "comparison")))
    for name, workload in workloads.items():
        share = TRACED_SHARES.get(name, float(workload.is_replicated))
        traced_seeds = workload.seeds[: int(len(workload.seeds) * share)]
        tasks += [partial(append_trace, workload, seed) for seed in traced_seeds]
    with ThreadPoolExecutor(min(len(os.sched_getaffinity(0)) + 1, 6)) as executor:
        list(executor.map(lambda task: task(), tasks))
