"""A committed failure file passes on a rebuild of the same defect if the timing has changed.

failure.json is from the TypeScript template of the second release.
"""

from pathlib import Path

from support.commands import run_campaign, run_syncsim
from support.engines import create_typescript_template

ENGINE_OPTIONS = "--engine engine --engine-option bug=ack_before_sync"


def test_behavior(is_control: bool) -> None:
    create_typescript_template()
    path = Path(__file__).with_name("failure.json")
    if is_control:
        options = "--scenario engine/scenario.toml --seed-count 32"
        run_campaign(ENGINE_OPTIONS, options, expected=[1])
        path = min(Path("output/failures").glob("*.json"))
    run_syncsim("replay", path, ENGINE_OPTIONS, expected=(0, 1)).expect_failure()
