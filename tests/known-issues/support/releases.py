"""Runs the programs of release 0.2.0, which scripts/test.d/upgrade.sh builds too."""

import contextlib
import os
from collections.abc import Iterator
from unittest import mock

from support.commands import CHECKOUT, run_program

RELEASED_COMMIT = "4280301c19ff4c2c367267b6af7ca80a38350dce"


@contextlib.contextmanager
def select_programs(*, is_released: bool) -> Iterator[None]:
    """With `is_released`, the commands that start in this context are those of the release."""
    search_path = os.environ["PATH"]
    if is_released:
        run_program(CHECKOUT / "scripts/build-release", RELEASED_COMMIT)
        search_path = f"{CHECKOUT}/target/release-{RELEASED_COMMIT[:7]}:{search_path}"
    with mock.patch.dict(os.environ, PATH=search_path):
        yield
