"""`trace` exits with 3 if a hard link to the runtime's program is created meanwhile."""

import os
import shutil

from support.engines import create_stdio_project
from support.pauses import run_with_fault
from support.runtimes import activate_runtime, create_runtime


def test_behavior(is_control: bool) -> None:
    create_runtime()
    activate_runtime()
    create_stdio_project()
    clone_file = shutil.copy if is_control else os.link

    def clone_program(_: object) -> None:
        clone_file("runtime/bin/python3", "python3")

    result = run_with_fault(clone_program, subcommand="trace --seed 0")
    result.expect_pass(symptom="another program deleted or changed")
