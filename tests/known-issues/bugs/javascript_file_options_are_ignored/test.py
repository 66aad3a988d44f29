"""`node:fs` ignores the option `signal`, so a correct engine fails without `unsupported`."""

from support.engines import TYPESCRIPT_SOURCE, create_typescript_template, run_engine
from support.files import insert_line_after, prepend_text

# Node rejects the call if `signal` is aborted, and otherwise writes the file.
WRITE_SOURCE = """const controller = new AbortController();
if (IS_ABORTED) controller.abort();
void writeFile("draft", "text", { signal: controller.signal }).then(
  () => { if (controller.signal.aborted) throw new Error("the signal was ignored"); },
  () => {},
);
"""


def test_behavior(is_control: bool) -> None:
    create_typescript_template()
    prepend_text(TYPESCRIPT_SOURCE, 'import { writeFile } from "node:fs/promises";\n')
    source = WRITE_SOURCE.replace("IS_ABORTED", "false" if is_control else "true")
    insert_line_after(TYPESCRIPT_SOURCE, "function startBackend(", source)
    run_engine(2).expect_pass(symptom="the signal was ignored")
