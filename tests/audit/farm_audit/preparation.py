"""Records what needs no farm under faults: baselines, traces and standalone probes."""

import os
from collections.abc import Callable, Iterable
from concurrent.futures import ThreadPoolExecutor
from functools import partial

from .build_repair import probe_build_repair
from .evidence import Evidence
from .history import Export, Probe
from .shared_slots import probe_shared_slots
from .standalone_probes import probe_local_run, probe_single_store
from .traces import record_trace
from .workloads import NONDETERMINISTIC_WORKLOADS, Workload, run_baseline

# A shorter run is a smoke test, which starts no second farm of three nodes.
MIN_FULL_RUN_SECONDS = 60
# The share of each workload's seeds that is traced.
TRACED_SHARES = {"mutated": 1.0, "correct": 0.05, "buggy": 0.05, "contained": 0.025}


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
        evidence.traces.append(record_trace(workload, seed))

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
    for name, share in TRACED_SHARES.items():
        seeds = workloads[name].seeds
        traced_seeds = seeds[: int(len(seeds) * share)]
        tasks += [partial(append_trace, workloads[name], seed) for seed in traced_seeds]
    with ThreadPoolExecutor(min(len(os.sched_getaffinity(0)) + 1, 6)) as executor:
        list(executor.map(lambda task: task(), tasks))
