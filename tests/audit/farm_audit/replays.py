"""Exports failing campaigns and replays their failures without the farm."""

import itertools
import json
import random
import shutil
from collections import defaultdict
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from .history import History, Replay
from .program import run_syncsim
from .workloads import NONDETERMINISTIC_WORKLOADS

# For each workload; 8 for those that are not listed.
MAX_CAMPAIGN_COUNTS = {"buggy": 20, "flaky": 20}
MAX_FAILURE_COUNT_PER_CAMPAIGN = 5


def replay_failures(history: History, farm_directory: Path, directory: Path) -> Iterator[Replay]:
    """Replays a sample of the failures of each workload."""
    deleted_campaigns = history.get_first_request_times("delete_campaign")
    teams = {
        call.arguments["campaign"]: call.team
        for call in history.select_answered_calls("list_failures")
        if call.arguments["campaign"] not in deleted_campaigns
    }
    workloads = history.get_workloads()
    samples: dict[str, list[int]] = defaultdict(list)
    for campaign in random.Random(0).sample(sorted(teams), len(teams)):
        sample = samples[workloads[campaign]]
        if len(sample) < MAX_CAMPAIGN_COUNTS.get(workloads[campaign], 8):
            sample.append(campaign)

    def replay_campaign(campaign: int) -> list[Replay]:
        config_file = farm_directory / "clients" / teams[campaign] / "client.toml"
        output_directory = directory / f"export-{campaign}"
        replays = _export_and_replay(campaign, config_file, output_directory)
        statuses = (1, 3) if workloads[campaign] in NONDETERMINISTIC_WORKLOADS else (1,)
        if all(replay.exit_status in statuses for replay in replays):
            shutil.rmtree(output_directory)
        return replays

    with ThreadPoolExecutor(4) as executor:
        for replays in executor.map(replay_campaign, itertools.chain(*samples.values())):
            yield from replays


def _export_and_replay(campaign: int, config_file: Path, output_directory: Path) -> list[Replay]:
    """Prefers shrunk failures."""
    run_syncsim(
        *("campaign", "export", campaign, "--output-directory", output_directory),
        *("--farm", config_file, "--retry-timeout", "5m"),
        expected_statuses=(1, 3),
    )
    failures = {
        path: json.loads(path.read_text())
        for path in sorted(output_directory.glob("failures/*.json"))
    }
    paths = sorted(failures, key=lambda path: failures[path]["shrunk_failure"] is None)
    return [
        _replay_plan(campaign, path, plan)
        for path in paths[:MAX_FAILURE_COUNT_PER_CAMPAIGN]
        for plan in ("original", "shrunk")
        if plan == "original" or failures[path]["shrunk_failure"]
    ]


def _replay_plan(campaign: int, path: Path, plan: str) -> Replay:
    failure = json.loads(path.read_text())
    saved = failure if plan == "original" else failure["shrunk_failure"]
    options = ["--original"] if plan == "original" else []
    result = run_syncsim("replay", path, "--json", *options, expected_statuses=(0, 1, 3))
    replayed = json.loads(result.stdout or "{}")
    return Replay(
        campaign,
        int(failure["seed"]),
        plan,
        result.returncode,
        [saved["oracle"], saved["trace_hash"]],
        [replayed.get("oracle"), replayed.get("trace_hash")],
        [failure["kind"], replayed.get("kind")],
        len(saved.get("steps", [])),
    )
