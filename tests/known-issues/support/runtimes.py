"""A private Python runtime with a module that a test can damage."""

import os
import sys
from pathlib import Path

from support.commands import Result, run_program
from support.files import write_file
from support.outcome import check_outcome

MODULE_NAME = "notes_library"
MODULE_SOURCE = "VALUES = [1, 2, 3]\n"


def create_runtime() -> Path:
    """Creates the virtual environment `runtime`, and returns the path of its module."""
    run_program(Path(sys.executable), "-m venv --copies --without-pip runtime")
    os.environ["SYNCSIM_RUNTIME_PATHS"] = str(Path("runtime").absolute())
    package_directory = next(Path("runtime").glob("lib/python3*/site-packages"))
    return write_file(package_directory / f"{MODULE_NAME}.py", MODULE_SOURCE)


def activate_runtime() -> None:
    os.environ["PATH"] = f"{Path('runtime/bin').absolute()}:{os.environ['PATH']}"


def check_runtime_rejection(result: Result) -> None:
    """The known failure is a verdict from the damaged module."""
    line = result.find_line("engine_error|nondeterminism")
    check_outcome(
        f"exit status {result.status}, expected a rejection of the build: {line}",
        is_correct=not line and bool(result.find_line(f"{MODULE_NAME}.py")),
        has_symptom=bool(line),
    )
