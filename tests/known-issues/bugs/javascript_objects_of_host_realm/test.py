"""Some arrays and objects from Node's modules have another realm's prototypes, so they lack
what the engine adds to a built-in prototype."""

from support.category import Category
from support.engines import TYPESCRIPT_SOURCE, create_typescript_template, run_engine
from support.files import insert_line_after, prepend_text

CATEGORY = Category.WRONG_FAILURE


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
