"""A damaged file that is renamed over a runtime's library counts as an upgrade and gives
verdicts, unless it only lacks whole blocks."""

from support.category import Category
from support.engines import create_stdio_project
from support.files import write_file
from support.pauses import run_with_fault
from support.processes import Process
from support.runtimes import (
    MODULE_NAME,
    MODULE_SOURCE,
    activate_runtime,
    check_runtime_rejection,
    create_runtime,
)

CATEGORY = Category.WRONG_FAILURE


def test_behavior(is_control: bool) -> None:
    module_path = create_runtime()
    activate_runtime()
    create_stdio_project()

    def truncate_module(_: Process) -> None:
        path = module_path if is_control else module_path.with_suffix(".new")
        write_file(path, MODULE_SOURCE[:-4]).rename(module_path)

    check_runtime_rejection(run_with_fault(truncate_module, f"import {MODULE_NAME}"))
