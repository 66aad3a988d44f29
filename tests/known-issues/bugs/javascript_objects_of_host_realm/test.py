"""Some arrays from Node's modules have another realm's prototype, so they lack a member that the
engine adds to `Array.prototype`."""

from support.engines import TYPESCRIPT_SOURCE, create_typescript_template, run_engine
from support.files import insert_line_after, prepend_text


def test_behavior(is_control: bool) -> None:
    create_typescript_template()
    prepend_text(
        TYPESCRIPT_SOURCE, 'Object.defineProperty(Array.prototype, "tag", { value: 1 });\n'
    )
    value = '["a", "1"]' if is_control else '[...new URLSearchParams("a=1")][0]'
    insert_line_after(
        TYPESCRIPT_SOURCE,
        "function startBackend(",
        f'if (!{value}.tag) throw new Error("another realm");\n',
    )
    run_engine(2).expect_pass(symptom="another realm")
