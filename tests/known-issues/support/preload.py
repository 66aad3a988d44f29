"""Replaces functions of libc, to inject faults of a disk."""

import contextlib
import os
from collections.abc import Iterator
from pathlib import Path
from unittest import mock

from support.commands import run_program
from support.files import write_file


@contextlib.contextmanager
def preload_library(source: str) -> Iterator[None]:
    """The processes that start in this context load the C code `source`."""
    write_file("preload.c", source)
    run_program("cc -shared -fPIC -o preload.so preload.c")
    with mock.patch.dict(os.environ, LD_PRELOAD=str(Path("preload.so").absolute())):
        yield
