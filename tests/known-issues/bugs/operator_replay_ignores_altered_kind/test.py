"""`replay` prints "Reproduced" for a failure file whose kind was edited."""

import json
from pathlib import Path

from support.commands import read_json, run_campaign, run_syncsim


def test_behavior(is_control: bool) -> None:
    options = "--scenario quick --seed-count 4 --engine-option bug=ack_before_sync"
    run_campaign(options, shrinks_failures=True, expected=[1])
    path = min(Path("output/failures").glob("*.json"))
    failure = read_json(path)
    failure["shrunk_failure"] |= {"trace_hash": "1" * 32} if is_control else {"kind": "other_kind"}
    path.write_text(json.dumps(failure))
    run_syncsim("replay", path, expected=(1, 3)).expect_status(3, symptom="Reproduced")
