"""Some arrays from Node's modules have another realm's prototype, so `isDeepStrictEqual` tells
them from a literal."""

from support.engines import TYPESCRIPT_SOURCE, create_typescript_template, run_engine
from support.files import insert_line_after, prepend_text


def test_behavior(is_control: bool) -> None:
    create_typescript_template()
    prepend_text(TYPESCRIPT_SOURCE, 'import { isDeepStrictEqual } from "node:util";\n')
    value = '["a", "1"]' if is_control else '[...new URLSearchParams("a=1")][0]'
    insert_line_after(
        TYPESCRIPT_SOURCE,
        "function startBackend(",
        f'if (!isDeepStrictEqual({value}, ["a", "1"])) throw new Error("another realm");\n',
    )
    run_engine(2).expect_pass(symptom="another realm")
