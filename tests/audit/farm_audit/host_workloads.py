"""The workloads of the replicated engines of hosts/, and of further builds."""

import shutil
from pathlib import Path

from .program import run_syncsim
from .workloads import MIN_FULL_RUN_SECONDS, PROJECT_DIRECTORY, Workload, select_scenario

# Maps a host to its project in hosts/.
HOST_PROJECTS = {"javascript": "javascript", "process": "process", "composed": "."}
DEFECTS = ("none", "altered_log", "missing_sync")
EXTRA_PREFIX = "extra_"
SMOKE_TEST_SEED_COUNT = 12
MAX_SEED_COUNT = 60


def select_hosts(seed: int, duration_seconds: float) -> list[str]:
    """A run under a minute has only one host, which depends on `seed`."""
    if duration_seconds >= MIN_FULL_RUN_SECONDS:
        return list(HOST_PROJECTS)
    return ["process" if seed % 2 else "javascript"]


def build_host_engines(hosts: list[str], directory: Path) -> None:
    """Builds from a copy, because a build writes the SDK into its project."""
    projects = shutil.copytree(PROJECT_DIRECTORY / "hosts", directory / "hosts")
    for host in hosts:
        run_syncsim(
            "build", projects / HOST_PROJECTS[host], "--output", directory / f"{host}.build"
        )
    shutil.rmtree(projects)


def create_host_workloads(
    hosts: list[str],
    extra_builds: list[Path],
    seeds: range,
    duration_seconds: float,
    directory: Path,
) -> dict[str, Workload]:
    """Each is named `HOST_DEFECT` or `extra_NUMBER`, and has a prefix of `seeds`."""
    is_full_run = duration_seconds >= MIN_FULL_RUN_SECONDS
    seeds = seeds[: MAX_SEED_COUNT if is_full_run else SMOKE_TEST_SEED_COUNT]
    scenario = select_scenario("replicated")
    workloads = [
        Workload(
            f"{host}_{defect}",
            (f"--engine={directory / host}.build", f"--engine-option=defect={defect}", *scenario),
            seeds if defect == "altered_log" else seeds[: len(seeds) // 2],
            weight=1,
            max_seed_count=3,
            # A shrink task takes hundreds of executions.
            shrink_counts=(0, 0, 0, 1) if is_full_run else (0,),
            is_replicated=True,
        )
        for host in hosts
        for defect in (DEFECTS if is_full_run else ("altered_log",))
    ]
    workloads += [
        Workload(f"{EXTRA_PREFIX}{number}", (f"--engine={path}", *scenario), seeds, 1, 5, (0, 0, 1))
        for number, path in enumerate(extra_builds, 1)
    ]
    return {workload.name: workload for workload in workloads}
