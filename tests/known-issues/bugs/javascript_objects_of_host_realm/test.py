"""Objects from Node's modules have another realm's prototypes, so `x.constructor === Object` is
false."""

from support.engines import TYPESCRIPT_SOURCE, create_typescript_template, run_engine
from support.files import insert_line_after, prepend_text


def test_behavior(is_control: bool) -> None:
    create_typescript_template()
    prepend_text(TYPESCRIPT_SOURCE, 'import { parse } from "node:path";\n')
    value = "({})" if is_control else 'parse("/a")'
    insert_line_after(
        TYPESCRIPT_SOURCE,
        "function startBackend(",
        f'if ({value}.constructor !== Object) throw new Error("another realm");\n',
    )
    run_engine(2).expect_pass(symptom="another realm")
