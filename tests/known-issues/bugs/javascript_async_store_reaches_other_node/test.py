"""A store that one node passes to `AsyncLocalStorage.enterWith` at its start becomes a
symbol-keyed property of other nodes' asynchronous resources."""

from support.category import Category
from support.engines import TYPESCRIPT_SOURCE, create_typescript_template, run_engine
from support.files import insert_line_after, prepend_text

CATEGORY = Category.DATA_LOSS_OR_LEAK

DEFINITIONS = """import { AsyncLocalStorage, AsyncResource } from "node:async_hooks";
function rejectForeignStore() {
  const resource = new AsyncResource("reader");
  if (Reflect.ownKeys(resource).some((key) => Reflect.get(resource, key) === "backend"))
    throw new Error("store of another node");
}
"""


def test_behavior(is_control: bool) -> None:
    create_typescript_template()
    prepend_text(TYPESCRIPT_SOURCE, DEFINITIONS)
    call = 'run("backend", () => {})' if is_control else 'enterWith("backend")'
    insert_line_after(
        TYPESCRIPT_SOURCE, "function startBackend(", f"new AsyncLocalStorage().{call};\n"
    )
    insert_line_after(TYPESCRIPT_SOURCE, "function startClient(", "rejectForeignStore();\n")
    run_engine(2).expect_pass(symptom="store of another node")
