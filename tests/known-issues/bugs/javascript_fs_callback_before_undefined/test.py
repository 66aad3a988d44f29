"""`node:fs` rejects a callback that a trailing `undefined` follows, which Node accepts."""

from support.engines import TYPESCRIPT_SOURCE, create_typescript_template, run_engine
from support.files import insert_line_after, prepend_text


def test_behavior(is_control: bool) -> None:
    create_typescript_template()
    prepend_text(TYPESCRIPT_SOURCE, 'import { stat } from "node:fs";\n')
    arguments = "{}, () => {}" if is_control else "() => {}, undefined"
    insert_line_after(TYPESCRIPT_SOURCE, "function startBackend(", f'stat(".", {arguments});\n')
    run_engine(2).expect_pass(symptom="ERR_INVALID_ARG_TYPE|must be of type function")
