"""Checks which worker and team get a lease, on a farm of its own without faults."""

import json
import resource
import shutil
import time
from collections.abc import Callable, Iterator
from pathlib import Path

from .client import PROGRESS_TIMEOUT_SECONDS
from .exports import read_export
from .history import Export, Json, Probe
from .local_farm import JOB_COUNT, STORE_PORT, LocalFarm
from .program import ALL_STATUSES, run_syncsim
from .workloads import Workload

TOPIC = "scheduling"
OTHER_TEAM = "other"
# Half of what an engine with child processes needs.
OPEN_FILE_LIMIT = 512
# A second execution waits only 5 s for another machine. Chance gives two thirds.
MIN_SEPARATED_SHARE = 0.9


def select_client(farm: LocalFarm, team: str = "default") -> tuple[object, ...]:
    return "--farm", farm.directory / "clients" / team / "client.toml", "--retry-timeout", "5m"


def submit_endless_campaign(client: tuple[object, ...], hanging: Workload) -> int:
    """Without the short handler timeout of `hanging`, each execution lasts for an hour."""
    options = [it for it in hanging.options if not it.startswith("--handler-timeout")]
    options += ["--handler-timeout=1h", f"--seed-count={2 * JOB_COUNT}"]
    return int(run_syncsim("campaign", "submit", *client, *options).stdout)


def read_status(client: tuple[object, ...], campaign: int) -> Json:
    """Returns `campaign status`, with the fields of `scheduling` at the top level."""
    command = ("campaign", "status", campaign, *client, "--json")
    status = json.loads(run_syncsim(*command, expected_statuses=ALL_STATUSES).stdout)
    return {"lease_count": 0, "rejecting_worker_count": 0} | status | (status["scheduling"] or {})


def wait_until(condition: Callable[[], object]) -> None:
    """Also returns after `PROGRESS_TIMEOUT_SECONDS`, so that the caller's probe fails."""
    deadline = time.monotonic() + PROGRESS_TIMEOUT_SECONDS
    while not condition() and time.monotonic() < deadline:
        time.sleep(0.1)


def probe_scheduling(workloads: dict[str, Workload], directory: Path) -> Iterator[Probe | Export]:
    farm = LocalFarm(directory, 1, STORE_PORT + 6)
    run_syncsim("farm", "add-team", directory, OTHER_TEAM)
    try:
        farm.start_node(farm.stores[0])
        yield from _probe_limited_worker(farm, workloads["leaking"])
        yield _probe_placement(farm, workloads["slow"])
        for name in farm.workers:
            farm.kill_node(name)
        yield _probe_fairness(farm, workloads["hanging"])
    finally:
        farm.kill_all_nodes()
    shutil.rmtree(directory)


def _submit_workload(farm: LocalFarm, workload: Workload) -> int:
    seeds = ("--first-seed", workload.seeds.start, "--seed-count", len(workload.seeds))
    options = (*workload.options, *seeds, "--max-shrink-count", 0)
    return int(run_syncsim("campaign", "submit", *select_client(farm), *options).stdout)


def _wait_and_export(farm: LocalFarm, campaign: int) -> tuple[Path, int]:
    directory, client = farm.directory / f"export-{campaign}", select_client(farm)
    for command in (("wait", "--timeout", "10m"), ("export", "--output-directory", directory)):
        result = run_syncsim(
            "campaign", *command, campaign, *client, expected_statuses=ALL_STATUSES
        )
    return directory, result.returncode


def _probe_limited_worker(farm: LocalFarm, workload: Workload) -> Iterator[Probe | Export]:
    """The first worker gets a low hard limit. The others start later, and decide every seed."""
    limited_worker, *other_workers = farm.workers
    farm.start_node(limited_worker)
    farm.get_process(limited_worker).set_limit(resource.RLIMIT_NOFILE, OPEN_FILE_LIMIT)
    campaign = _submit_workload(farm, workload)
    counts: list[int] = []

    def has_worker_reported() -> bool:
        status = read_status(select_client(farm), campaign)
        counts[:] = [status[f"{name}_count"] for name in ("rejecting_worker", "result", "attempt")]
        return any(counts)

    wait_until(has_worker_reported)
    description = "rejections, results and attempts of a worker with too few open files"
    yield Probe(TOPIC, description, [[1, 0, 0]], counts)
    for name in other_workers:
        farm.start_node(name)
    directory, status = _wait_and_export(farm, campaign)
    yield read_export(directory, "beside a limited worker", workload.name, workload.seeds, status)


def _probe_placement(farm: LocalFarm, workload: Workload) -> Probe:
    # The first campaign gives the workers the build.
    for _ in range(2):
        directory, _ = _wait_and_export(farm, _submit_workload(farm, workload))
    lines = map(json.loads, (directory / "machines.jsonl").read_text().splitlines())
    count = sum(line["seed_count"] for line in lines if len(set(line["machines"])) > 1)
    is_separated = count >= MIN_SEPARATED_SHARE * len(workload.seeds)
    details = f"{count} of {len(workload.seeds)} seeds"
    return Probe(TOPIC, "seeds run on two machines", [True], is_separated, details)


def _probe_fairness(farm: LocalFarm, hanging: Workload) -> Probe:
    """Requires that no worker runs."""
    clients = [select_client(farm)] * 3 + [select_client(farm, OTHER_TEAM)]
    campaigns = [submit_endless_campaign(client, hanging) for client in clients]
    farm.start_node(farm.workers[-1])

    def count_leases() -> list[int]:
        return [status["lease_count"] for status in map(read_status, clients, campaigns)]

    wait_until(lambda: sum(count_leases()) >= JOB_COUNT)
    *first_counts, other_count = count_leases()
    description = "leases of a team with three campaigns, and of a team with a later one"
    return Probe(TOPIC, description, [[JOB_COUNT // 2] * 2], [sum(first_counts), other_count])
