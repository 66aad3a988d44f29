"""The invalid `"platform": "neutral"` is accepted, and the correct template fails `convergence`."""

import json

from support.commands import read_json, run_syncsim
from support.engines import (
    create_typescript_template,
)
from support.files import (
    write_file,
)


def test_behavior(is_control: bool) -> None:
    create_typescript_template()
    manifest = read_json("engine/package.json")
    manifest.setdefault("syncsim", {})["platform"] = "browser" if is_control else "neutral"
    write_file("engine/package.json", json.dumps(manifest))
    result = run_syncsim(
        "replay --seed 1 --engine engine --scenario engine/scenario.toml", expected=range(3)
    )
    result.expect_status(0 if is_control else 2, symptom="^FAIL convergence")
