"""In a wasm build, a file access whose error is handled passes instead of being `unsupported`."""

import os

from support.commands import CHECKOUT, run_campaign, run_program, run_syncsim
from support.engines import SMALL_SCENARIO
from support.rust import create_rust_template


def test_behavior(is_control: bool) -> None:
    create_rust_template('let _ = std::hint::black_box(std::fs::read("settings.json"));')
    toolchain = run_program(CHECKOUT / "scripts/install-target-toolchain", cwd=CHECKOUT)
    os.environ["SYNCSIM_WASM_TOOLCHAIN"] = toolchain.stdout.strip()
    os.environ["CARGO_PROFILE_RELEASE_OPT_LEVEL"] = "0"
    run_syncsim("build engine --output engine.build --target", "native" if is_control else "wasm")
    result = run_campaign("--engine engine.build --seed-count 1 --scenario", SMALL_SCENARIO)
    result.expect_status(3, symptom="^PASS")
