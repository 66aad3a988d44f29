"""Checks that a short campaign ends while another's executions fill every slot, and loses none."""

import shutil
from collections.abc import Iterator
from pathlib import Path

from .exports import read_export
from .history import Export, Probe
from .local_farm import JOB_COUNT, STORE_PORT, LocalFarm
from .program import ALL_STATUSES, run_syncsim
from .scheduling_probes import read_status, select_client, submit_endless_campaign, wait_until
from .workloads import Workload

SHORT_SEED_COUNT = 50


def probe_shared_slots(workloads: dict[str, Workload], directory: Path) -> Iterator[Probe | Export]:
    farm = LocalFarm(directory, 1, STORE_PORT + 4)
    client = select_client(farm)
    try:
        farm.start_node(farm.stores[0])
        farm.start_node(farm.workers[0])
        campaign = submit_endless_campaign(client, workloads["hanging"])

        def count_leases_and_attempts() -> list[int]:
            status = read_status(client, campaign)
            return [status["lease_count"], status["attempt_count"]]

        wait_until(lambda: count_leases_and_attempts()[0] >= JOB_COUNT)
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
