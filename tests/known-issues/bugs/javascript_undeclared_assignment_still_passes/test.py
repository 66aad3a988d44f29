"""An assignment of a property to an undeclared variable of its name passes in strict mode."""

from support.engines import TYPESCRIPT_SOURCE, create_typescript_template, run_engine
from support.files import insert_line_after


def test_behavior(is_control: bool) -> None:
    create_typescript_template()
    # Node throws a ReferenceError for either property.
    statement = f"offset = body.{'position' if is_control else 'offset'};"
    source = f'const body = JSON.parse("{{}}");\n{statement}\n'
    insert_line_after(TYPESCRIPT_SOURCE, "function startBackend(", source)
    run_engine(2).expect_failure()
