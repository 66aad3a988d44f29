"""In wasm, a held `RwLock` is `abort` and a `thread::park` loop is `handler_timeout`.

A native build reports `deadlock` for both.
"""

from support.commands import run_campaign
from support.engines import SMALL_SCENARIO
from support.outcome import check_outcome
from support.rust import build_engine, create_rust_template

START_SOURCE = """
if context.generate_random_u64() % 2 == 0 {
    let lock = std::sync::RwLock::new(0);
    let _guards = (lock.write(), lock.write());
}
while std::hint::black_box(true) { std::thread::park(); }
"""


def test_behavior(is_control: bool) -> None:
    create_rust_template(START_SOURCE)
    build_engine("native" if is_control else "wasm")
    options = "--engine engine.build --seed-count 4 --handler-timeout 2s"
    result = run_campaign(options, "--scenario", SMALL_SCENARIO)
    kinds = [kind for kind in ("abort", "handler_timeout") if result.find_line(f": {kind}")]
    check_outcome(
        f"exit status {result.status}, and the kinds other than deadlock are {kinds}",
        is_correct=not kinds and bool(result.find_line("engine_error: deadlock")),
        has_symptom=bool(kinds),
    )
