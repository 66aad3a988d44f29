"""`shrink FILE --engine BUILD` ignores the file's plan, and says that there is nothing to
shrink."""

import json
from pathlib import Path

from support.commands import (
    CHECKOUT,
    read_json,
    run_syncsim,
)
from support.files import (
    write_file,
)
from support.outcome import check_outcome

ENGINE = "--engine reference --engine-option bug=ack_before_sync"
RELEASED_FAILURE = CHECKOUT / "crates/syncsim-cli/tests/fixtures/released/output/failures/0.json"


def test_behavior(is_control: bool) -> None:
    failure = read_json(RELEASED_FAILURE)
    # A later generator derives another plan from a file's seed. That of seed 1 passes.
    if not is_control:
        failure["seed"] = "1"
    write_file("failure.json", json.dumps(failure))
    run_syncsim("replay failure.json", ENGINE, expected=[1])
    result = run_syncsim(
        "shrink failure.json", ENGINE, "--output shrunk.json --jobs 2", expected=range(4)
    )
    refusal = result.find_line("nothing to shrink")
    check_outcome(
        f"exit status {result.status}: {refusal}",
        is_correct=Path("shrunk.json").exists(),
        has_symptom=bool(refusal),
    )
