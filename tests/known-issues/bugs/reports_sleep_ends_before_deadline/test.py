"""A Rust timer is rounded down to microseconds, so a wait for a deadline never ends."""

from support.files import replace_text
from support.rust import create_sqlite_example, run_rust_engine

WAIT_SOURCE = """use std::time::Instant;
let deadline = Instant::now() + retry_delay * 2 / DIVISOR;
while Instant::now() < deadline {
    runtime::sleep_named("retry", deadline - Instant::now()).await;
}"""


def test_behavior(is_control: bool) -> None:
    create_sqlite_example()
    # Dividing by 3 gives a fraction of a microsecond, as `Duration::mul_f64` does for a jitter.
    replace_text(
        "engine/src/client.rs",
        'runtime::sleep_named("retry", retry_delay).await;',
        WAIT_SOURCE.replace("DIVISOR", "4" if is_control else "3"),
    )
    run_rust_engine(4).expect_pass(symptom="Messages multiply without end")
