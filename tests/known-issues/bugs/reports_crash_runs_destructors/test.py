"""A destructor that calls the async runtime panics in a simulated crash, and the engine is
blamed."""

from support.files import append_text, replace_text
from support.rust import create_sqlite_example, run_rust_engine

GUARD_SOURCE = """
/// `Drop` cannot await, so it spawns its cleanup. The engine never drops it outside a task.
struct SessionGuard;

impl Drop for SessionGuard {
    fn drop(&mut self) {
        STATEMENT
    }
}
"""


def test_behavior(is_control: bool) -> None:
    create_sqlite_example()
    append_text(
        "engine/src/client.rs",
        GUARD_SOURCE.replace("STATEMENT", "" if is_control else "runtime::spawn(async {});"),
    )
    anchor = "let payload = serde_json::to_vec(&request)?;"
    replace_text("engine/src/client.rs", anchor, f"let _guard = SessionGuard;\n{anchor}")
    run_rust_engine(20).expect_pass(symptom="no node is running here")
