"""A state file that a local run has left in the checkout makes a correct server fail with EROFS."""

from support.engines import TYPESCRIPT_SOURCE, create_typescript_template, run_engine
from support.files import insert_line_after, prepend_text, write_file

IMPORTS = 'import { appendFileSync } from "node:fs";\nimport { join } from "node:path";\n'


def test_behavior(is_control: bool) -> None:
    create_typescript_template()
    prepend_text(TYPESCRIPT_SOURCE, IMPORTS)
    statement = 'appendFileSync(join(import.meta.dirname, "journal"), "start");\n'
    insert_line_after(TYPESCRIPT_SOURCE, "function startBackend(", statement)
    if not is_control:
        write_file("engine/src/journal", "start")
    result = run_engine(2)
    if not result.find_line("Harness error: unsupported"):
        result.expect_pass(symptom="EROFS")
