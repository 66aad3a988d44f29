"""Checks the commands that need no shared farm, on directories and a store node of their own."""

import json
import random
import shutil
import time
from collections.abc import Iterator
from functools import partial
from pathlib import Path

from .disk import corrupt_file
from .exports import read_export
from .history import Export, Probe
from .local_farm import STORE_PORT, LocalFarm
from .node_process import EXIT_TIMEOUT_SECONDS, list_descendants
from .program import ALL_STATUSES, probe_status, run_syncsim, start_syncsim
from .workloads import Workload

_probe_status = partial(probe_status, "commands")


def _is_running(process_id: int) -> bool:
    try:
        return Path(f"/proc/{process_id}/stat").read_bytes().rsplit(b")", 1)[1].split()[0] != b"Z"
    except (OSError, IndexError):
        return False


def probe_local_run(workload: Workload, directory: Path) -> Iterator[Probe | Export]:
    """Kills `syncsim run` of a failing `workload`, resumes it, and alters its output."""
    seeds = workload.seeds[:200]
    options = (*workload.options, "--first-seed", seeds.start, "--output-directory", directory)
    options += ("--store-count", 3, "--jobs", 2, "--max-shrink-count", 3)
    arguments = ("run", *options, "--seed-count", len(seeds))
    with start_syncsim(*arguments) as process:
        while process.poll() is None and not (directory / "farm/worker-1.pid").exists():
            time.sleep(0.01)
        time.sleep(0.3)
        descendants = list_descendants(process.pid)
        process.kill()
    deadline = time.monotonic() + EXIT_TIMEOUT_SECONDS
    while (survivors := list(filter(_is_running, descendants))) and time.monotonic() < deadline:
        time.sleep(0.05)
    yield Probe("commands", "processes that outlive a killed run", [[]], survivors)
    for command in ("resumed local run", "repeated local run"):
        status = run_syncsim(*arguments, expected_statuses=ALL_STATUSES).returncode
        yield read_export(directory, command, workload.name, seeds, status)
    # A lost report and a farm of the user are no reason to delete anything.
    (directory / "report.html").unlink()
    shutil.rmtree(directory / "farm", ignore_errors=True)
    run_syncsim("farm", "init", directory / "farm")
    status = run_syncsim(*arguments, expected_statuses=ALL_STATUSES).returncode
    yield read_export(directory, "local run without its report", workload.name, seeds, status)
    has_key = (directory / "farm/authority/ca.key").exists()
    yield Probe("commands", "a run keeps a farm that it has not created", [True], has_key)
    yield _probe_status("another campaign's directory", [2], "run", *options, "--seed-count", 1)
    yield _probe_status("too many seeds", [2], "run", *options, "--seed-count", 10_000_001)
    yield from _probe_altered_failure(directory)
    shutil.rmtree(directory)


def _probe_altered_failure(directory: Path) -> Iterator[Probe]:
    path = min(directory.glob("failures/*.json"))
    original_text = path.read_text()
    arguments = ("replay", path, "--original")
    yield _probe_status("replay of a failure", [1], *arguments)
    path.write_text(json.dumps(json.loads(original_text) | {"trace_hash": "0" * 32}))
    yield _probe_status("replay with an altered trace hash", [3], *arguments)
    path.write_text(original_text)
    build_file = min(directory.glob("builds/*"))
    # Other output directories share the file, so only this one's copy is damaged.
    content = build_file.read_bytes()
    build_file.unlink()
    build_file.write_bytes(content)
    corrupt_file(build_file, random.Random(0))
    yield _probe_status("replay with an altered build", [3], *arguments)


def probe_comparison(workloads: dict[str, Workload], directory: Path) -> Iterator[Probe]:
    """Compares a campaign of the correct engine with one of the buggy engine."""
    for name, status in (("correct", 0), ("buggy", 1)):
        run_syncsim(
            *("run", *workloads[name].options, "--output-directory", directory / name, "--jobs", 2),
            *("--first-seed", workloads[name].seeds.start, "--seed-count", 50),
            expected_statuses=(status,),
        )
    for old, new, expected in (
        ("correct", "buggy", [1, ["new"]]),
        ("buggy", "buggy", [0, ["persisting"]]),
        ("buggy", "correct", [0, ["fixed"]]),
    ):
        arguments = ("compare", directory / old, directory / new, "--json")
        result = run_syncsim(*arguments, expected_statuses=ALL_STATUSES)
        problems = json.loads(result.stdout or "{}").get("problems", [])
        actual = [result.returncode, sorted({problem["status"] for problem in problems})]
        yield Probe("commands", f"compare {old} {new}", [expected], actual, result.stderr[-300:])
    shutil.rmtree(directory)


def probe_single_store(directory: Path) -> Iterator[Probe]:
    """Stops a one-node farm, leaves it no free space, and restores it from an old backup."""
    farm = LocalFarm(directory, 1, STORE_PORT + 1)
    [name] = farm.stores
    client = ("--farm", directory / "clients/default/client.toml", "--retry-timeout")
    submission = ("campaign", "submit", "--scenario", "quick", *client, "5m")
    listing = ("campaign", "list", *client)
    try:
        yield _probe_status("an unreachable farm", [4], *listing, "200ms")
        yield _probe_status("status without a leader", [4], "farm", "status", client[1])
        farm.start_node(name)
        for _ in range(5):
            yield _probe_status("a submission without workers", [0], *submission)
        status_command = ("campaign", "status", int(run_syncsim(*submission).stdout), *client, "5m")
        yield _probe_status("status of a queued campaign", [4], *status_command)
        farm.kill_node(name)
        farm.update_config(name, {"min_free_disk_bytes": 2**62})
        farm.start_node(name)
        yield _probe_status("a campaign without disk space", [4], *submission)
        new_build = ("--engine-option", "bug=move_cycle")
        yield _probe_status("a build without disk space", [4], *submission, *new_build)
        farm.kill_node(name)
        farm.get_disk(name).roll_back_files()
        farm.start_node(name)
        yield _probe_status("a farm that lost confirmed data", [4], *listing, "5m")
    finally:
        farm.kill_all_nodes()
    shutil.rmtree(directory)
