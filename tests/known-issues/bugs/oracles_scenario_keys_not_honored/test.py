"""Three counts are not reached, and a misspelled weight is ignored by `run`."""

import json
from typing import Any

from support.commands import run_campaign, run_syncsim
from support.files import (
    write_file,
)
from support.outcome import check_symptom


def list_actions(keys: str) -> list[Any]:
    write_file("scenario.toml", f'client_count = 6\nedit_count = 60\nduration = "10m"\n{keys}\n')
    trace = run_syncsim("trace --scenario scenario.toml --seed 0 --json", expected=(0, 1)).stdout
    events = map(json.loads, trace.splitlines())
    return [event["action"] for event in events if event.get("event") == "step"]


def test_behavior(is_control: bool) -> None:
    counts = (
        {"devices.wipe_count": "wipe"}
        if is_control
        else {"access.grant_count": "grant", "access.read_only_count": "read_only_member"}
    )
    ignored_keys = [
        key
        for key, kind in counts.items()
        if sum(kind in action for action in list_actions(f"{key} = 5")) != 5
    ]
    if not is_control:
        actions = list_actions("workload = { large_insert_count = 10, large_insert_bytes = 9000 }")
        if sum(action.get("edit", {}).get("size_bytes") == 9000 for action in actions) != 10:
            ignored_keys.append("workload.large_insert_count")
    key = f"workload.{'edit_weights' if is_control else 'custom_edit_weights'}.recreate_itme"
    write_file("scenario.toml", f"{key} = 1000\n")
    if not run_campaign("--scenario scenario.toml --seed-count 2", expected=(0, 2)).find_line(
        "recreate_itme"
    ):
        ignored_keys.append(key)
    check_symptom(f"the ignored keys are {ignored_keys}", bool(ignored_keys))
