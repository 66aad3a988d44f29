"""Only `trace` formats log lines, so one with a side effect makes it show another execution."""

from support.commands import run_syncsim
from support.engines import run_engine
from support.rust import create_rust_template

SOURCE = """
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
static FORMAT_COUNT: AtomicU64 = AtomicU64::new(0);
let value = std::fmt::from_fn(|output| write!(output, "{}", FORMAT_COUNT.fetch_add(STEP, Relaxed)));
context.log(format_args!("{value}"));
if FORMAT_COUNT.load(Relaxed) == 0 { return Err(EngineError::new("defect")); }
"""


def test_behavior(is_control: bool) -> None:
    create_rust_template(SOURCE.replace("STEP", "0" if is_control else "1"))
    run_engine(1, "--debug")
    result = run_syncsim("trace output/failures/0.json", expected=(0, 1, 3))
    result.expect_status(0, symptom="nondeterminism")
