"""An assignment to an undeclared variable passes in strict code from `new Function`."""

import json

from support.engines import TYPESCRIPT_SOURCE, create_typescript_template, run_engine
from support.files import insert_line_after

# Node throws a ReferenceError.
STATEMENT = "offset = 1;"


def test_behavior(is_control: bool) -> None:
    create_typescript_template()
    body = json.dumps(f'"use strict"; {STATEMENT}')
    source = STATEMENT if is_control else f"new Function({body})();"
    insert_line_after(TYPESCRIPT_SOURCE, "function startBackend(", f"{source}\n")
    run_engine(2).expect_failure()
