"""A damaged runtime gives verdicts if its program starts after `configure`, and no scan has
seen it running before."""

from pathlib import Path

from support.category import Category
from support.engines import create_stdio_project
from support.files import prepend_text
from support.pauses import run_with_fault
from support.runtimes import MODULE_NAME, check_runtime_rejection, create_runtime

CATEGORY = Category.WRONG_FAILURE
HELPER_SOURCE = f"""import functools, subprocess
@functools.cache
def start_helper():
    source = "print(flush=True); input(); import {MODULE_NAME}"
    helper = subprocess.Popen(["PROGRAM", "-c", source], stdin=-1, stdout=-1)
    helper.stdout.readline()
    return helper
@functools.cache
def run_helper():
    start_helper().communicate(b"\\n")
    assert start_helper().returncode == 0
"""


def test_behavior(is_control: bool) -> None:
    module_path = create_runtime()
    create_stdio_project()
    source = HELPER_SOURCE.replace("PROGRAM", str(Path("runtime/bin/python3").absolute()))
    prepend_text("engine/engine.py", source + ("start_helper()\n" if is_control else ""))
    check_runtime_rejection(run_with_fault(lambda _: module_path.unlink(), "run_helper()"))
