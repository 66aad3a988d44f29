"""Checks that a short campaign ends while another's executions fill every slot, and loses none."""

import json
import shutil
import time
from collections.abc import Iterator
from pathlib import Path

from .exports import read_export
from .history import Export, Probe
from .local_farm import JOB_COUNT, STORE_PORT, LocalFarm
from .program import ALL_STATUSES, run_syncsim
from .workloads import Workload

LEASE_TIMEOUT_SECONDS = 300
SHORT_SEED_COUNT = 50


def probe_shared_slots(workloads: dict[str, Workload], directory: Path) -> Iterator[Probe | Export]:
    farm = LocalFarm(directory, 1, STORE_PORT + 4)
    client = ("--farm", directory / "clients/default/client.toml", "--retry-timeout", "5m")
    # Without its short handler timeout, each execution of this workload lasts for an hour.
    options = [it for it in workloads["hanging"].options if not it.startswith("--handler-timeout")]
    submission = ("campaign", "submit", *client, *options, "--handler-timeout=1h")
    try:
        farm.start_node(farm.stores[0])
        farm.start_node(farm.workers[0])
        campaign = int(run_syncsim(*submission, "--seed-count", 2 * JOB_COUNT).stdout)

        def count_leases_and_attempts() -> list[int]:
            command = ("campaign", "status", campaign, *client, "--json")
            status = json.loads(run_syncsim(*command, expected_statuses=ALL_STATUSES).stdout)
            return [(status["scheduling"] or {}).get("lease_count", 0), status["attempt_count"]]

        deadline = time.monotonic() + LEASE_TIMEOUT_SECONDS
        while count_leases_and_attempts()[0] < JOB_COUNT and time.monotonic() < deadline:
            time.sleep(0.1)
        workload = workloads["buggy"]
        seeds = workload.seeds[:SHORT_SEED_COUNT]
        status = run_syncsim(
            *("run", *workload.options, *client[:2], "--max-shrink-count", 2, "--timeout", "5m"),
            *("--first-seed", seeds.start, "--seed-count", len(seeds)),
            *("--output-directory", directory / "short"),
            expected_statuses=ALL_STATUSES,
        ).returncode
        yield Probe("commands", "a failing campaign beside long executions", [1], status)
        yield read_export(directory / "short", "shared slots", workload.name, seeds, status)
        description = "leases and attempts of the long executions"
        yield Probe("commands", description, [[JOB_COUNT, 0]], count_leases_and_attempts())
    finally:
        farm.kill_all_nodes()
    shutil.rmtree(directory)
