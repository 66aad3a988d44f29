"""Promises from Node's modules have another realm's prototype, so `x.constructor === Promise` is
false."""

from support.engines import TYPESCRIPT_SOURCE, create_typescript_template, run_engine
from support.files import insert_line_after, prepend_text


def test_behavior(is_control: bool) -> None:
    create_typescript_template()
    prepend_text(TYPESCRIPT_SOURCE, 'import { promisify } from "node:util";\n')
    value = "Promise.resolve()" if is_control else "promisify(queueMicrotask)()"
    insert_line_after(
        TYPESCRIPT_SOURCE,
        "function startBackend(",
        f'if ({value}.constructor !== Promise) throw new Error("another realm");\n',
    )
    run_engine(2).expect_pass(symptom="another realm")
