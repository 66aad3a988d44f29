"""In a wasm build, a loop around `thread::park` is `handler_timeout`. Natively, it is
`deadlock`."""

from support.category import Category
from support.commands import run_campaign
from support.engines import SMALL_SCENARIO
from support.outcome import check_outcome
from support.rust import build_engine, create_rust_template

CATEGORY = Category.OTHER


def test_behavior(is_control: bool) -> None:
    create_rust_template("while std::hint::black_box(true) { std::thread::park(); }")
    build_engine("native" if is_control else "wasm")
    options = "--engine engine.build --seed-count 1 --handler-timeout 2s"
    result = run_campaign(options, "--scenario", SMALL_SCENARIO)
    has_timeout = bool(result.find_line(": handler_timeout"))
    check_outcome(
        f"exit status {result.status}, and the kind is handler_timeout: {has_timeout}",
        is_correct=bool(result.find_line("engine_error: deadlock")),
        has_symptom=has_timeout,
    )
