"""Creates and compiles the Rust template in the directory `engine`."""

import os
from pathlib import Path

from support.commands import CHECKOUT, run_program, run_syncsim
from support.files import insert_after, replace_text

RUST_SOURCE = Path("engine/src/main.rs")


def create_rust_template(client_start_source: str) -> None:
    """Each start of a client runs `client_start_source` with its `context`."""
    run_syncsim("init engine --language rust")
    insert_after(RUST_SOURCE, "EngineResult<NotesClient> {", client_start_source)
    # Compiling takes far longer than the few executions of a test.
    replace_text("engine/Cargo.toml", "opt-level = 1", "opt-level = 0")


def build_engine(target: str) -> None:
    """Writes an unoptimized `engine.build` for `target`, which is `native` or `wasm`."""
    toolchain = run_program(CHECKOUT / "scripts/install-target-toolchain", cwd=CHECKOUT)
    os.environ["SYNCSIM_WASM_TOOLCHAIN"] = toolchain.stdout.strip()
    os.environ["CARGO_PROFILE_RELEASE_OPT_LEVEL"] = "0"
    run_syncsim("build engine --output engine.build --target", target)
