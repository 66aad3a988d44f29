"""Runs the script in `sys.argv[1]`, and exits as soon as its journal meets a storage error."""

import os
import runpy
import sqlite3
import sys
from typing import Any

from journal import Journal

append_entries = Journal.append


def append_or_exit(self: Journal, entries: list[Any]) -> None:
    try:
        append_entries(self, entries)
    except sqlite3.Error:
        os._exit(1)


Journal.append = append_or_exit  # type: ignore[method-assign]
runpy.run_path(sys.argv[1], run_name="__main__")
