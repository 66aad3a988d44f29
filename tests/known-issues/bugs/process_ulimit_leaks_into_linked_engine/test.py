"""`getrlimit` reaches the real kernel, so a saved failure does not replay, even in the same
shell."""

import json
import resource
from pathlib import Path

from support.commands import (
    run_campaign,
    run_syncsim,
)
from support.files import (
    append_text,
    copy_directory,
    insert_after,
    replace_text,
)
from support.rust import (
    build_rust_engine,
    create_rust_template,
)


def test_behavior(is_control: bool) -> None:
    create_rust_template()
    copy_directory(Path(__file__).parent, "engine/src")
    append_text(
        "engine/src/main.rs", f"mod addition;\nconst IS_CONTROL: bool = {json.dumps(is_control)};\n"
    )
    replace_text("engine/src/client.rs", "context.sync_blocking(syncsim::SyncScope::All);", "")
    insert_after(
        "engine/src/client.rs", "0, RECONNECT_DELAY", " + crate::addition::get_reconnect_margin()"
    )
    build_rust_engine()
    hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(
        resource.RLIMIT_NOFILE, (hard_limit // 2 if hard_limit <= 1024 else 1024, hard_limit)
    )
    result = run_campaign(
        "--engine engine.build --scenario quick --seed-count 20 --execution-count 1"
    )
    if not result.find_line("Harness error: unsupported"):
        path = min(Path("output/failures").glob("*.json"))
        run_syncsim("replay", path, expected=(1, 3)).expect_status(1, symptom="nondeterminism")
