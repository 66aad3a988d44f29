"""Exports failing campaigns and replays their failures without the farm."""

import json
import random
import shutil
from collections.abc import Iterator
from pathlib import Path

from .history import History, Replay
from .program import run_syncsim

MAX_CAMPAIGN_COUNT = 20
MAX_FAILURE_COUNT_PER_CAMPAIGN = 5


def replay_failures(history: History, farm_directory: Path, directory: Path) -> Iterator[Replay]:
    """Replays a sample of the failures, shrunk ones first."""
    deleted_campaigns = history.get_first_request_times("delete_campaign")
    teams = {
        call.arguments["campaign"]: call.team
        for call in history.select_answered_calls("list_failures")
        if call.arguments["campaign"] not in deleted_campaigns
    }
    for campaign in random.Random(0).sample(sorted(teams), min(len(teams), MAX_CAMPAIGN_COUNT)):
        output_directory = directory / f"export-{campaign}"
        run_syncsim(
            *("campaign", "export", campaign, "--output-directory", output_directory),
            *("--farm", farm_directory / "clients" / teams[campaign] / "client.toml"),
            *("--retry-timeout", "5m"),
            expected_statuses=(1, 3),
        )
        failures = {
            path: json.loads(path.read_text())
            for path in sorted(output_directory.glob("failures/*.json"))
        }
        paths = sorted(failures, key=lambda path: failures[path]["shrunk_failure"] is None)
        replays = [
            _replay_plan(campaign, path, plan)
            for path in paths[:MAX_FAILURE_COUNT_PER_CAMPAIGN]
            for plan in ("original", "shrunk")
            if plan == "original" or failures[path]["shrunk_failure"]
        ]
        if all(replay.saved == replay.replayed for replay in replays):
            shutil.rmtree(output_directory)
        yield from replays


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
    )
