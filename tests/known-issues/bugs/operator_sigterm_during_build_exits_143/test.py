"""SIGTERM while `run` builds the engine kills the command, which must exit with 4."""

import signal
from pathlib import Path

from support.commands import INCOMPLETE_STATUS, start_syncsim
from support.files import write_file
from support.outcome import check_outcome, wait_until

MANIFEST = """version = 1
command = ["true"]
build_command = ["sh", "-c", "touch started; sleep 600"]
"""


def test_behavior(is_control: bool) -> None:
    write_file("engine/syncsim.toml", MANIFEST)
    timeout = "2s" if is_control else "10m"
    process = start_syncsim("run --engine engine --scenario quick --jobs 1 --timeout", timeout)
    if not is_control:
        wait_until(Path("engine/started").exists, "the build command")
        process.terminate()
    status = process.wait()
    check_outcome(
        f"the return code is {status}, expected {INCOMPLETE_STATUS}",
        is_correct=status == INCOMPLETE_STATUS,
        has_symptom=status == -signal.SIGTERM,
    )
