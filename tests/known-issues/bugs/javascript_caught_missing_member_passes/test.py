"""A seed passes after the engine has caught the use of a missing API through a parameter or a
property, or that of a member for native addons, such as `process.binding`."""

import json

from support.category import Category
from support.engines import TYPESCRIPT_SOURCE, create_typescript_template, run_engine
from support.files import (
    insert_line_after,
)

CATEGORY = Category.WRONG_PASS


def test_behavior(is_control: bool) -> None:
    create_typescript_template()
    # Chromium has this member, so the engine fails there at its start.
    defect = "const getController = (container) => container.controller; "
    defect += "try { getController(navigator.serviceWorker); isAvailable = true; } catch {} "
    defect += 'if (isAvailable) throw new Error("defect");'
    insert_line_after(
        TYPESCRIPT_SOURCE,
        "  const { storage } = node;",
        f"let isAvailable = {json.dumps(is_control)}; {defect}\n",
    )
    result = run_engine(2)
    if not result.find_line("Harness error: unsupported"):
        result.expect_failure()
