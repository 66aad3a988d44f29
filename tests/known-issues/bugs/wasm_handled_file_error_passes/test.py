"""In a wasm build, a file access whose error is handled passes instead of being `unsupported`."""

from support.commands import run_campaign
from support.engines import SMALL_SCENARIO
from support.rust import build_engine, create_rust_template


def test_behavior(is_control: bool) -> None:
    create_rust_template('let _ = std::hint::black_box(std::fs::read("settings.json"));')
    build_engine("native" if is_control else "wasm")
    result = run_campaign("--engine engine.build --seed-count 1 --scenario", SMALL_SCENARIO)
    result.expect_status(3, symptom="^PASS")
