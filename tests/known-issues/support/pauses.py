"""Pauses each execution of a stdio engine at its first edit, so that a fault needs no timing."""

import contextlib
import signal
import subprocess
import time
from collections.abc import Callable
from pathlib import Path

from support.commands import INCOMPLETE_STATUS, Result, start_syncsim
from support.engines import SMALL_SCENARIO
from support.files import insert_line_after, prepend_text
from support.outcome import SetupError, TimingError
from support.processes import Process, list_descendants

RUN_SUBCOMMAND = "run --seed-count 1 --jobs 1 --max-shrink-count 0 --timeout 20m"
PAUSED_NAME = "paused-engine"
PAUSE_SOURCE = f"""import ctypes, functools, signal
@functools.cache
def pause_once():
    PR_SET_NAME = 15
    signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGUSR1])
    ctypes.CDLL(None).prctl(PR_SET_NAME, b"{PAUSED_NAME}", 0, 0, 0)
    signal.sigwait([signal.SIGUSR1])
"""


def add_pause(edit_statement: str = "pass") -> None:
    """Makes the project `engine` wait for SIGUSR1, and run `edit_statement` for each edit."""
    prepend_text("engine/engine.py", PAUSE_SOURCE)
    insert_line_after(
        "engine/engine.py", "def apply_edit(", f"        pause_once()\n        {edit_statement}\n"
    )


def is_paused(process: Process) -> bool:
    with contextlib.suppress(OSError):
        return Path(f"/proc/{process.process_id}/comm").read_text().strip() == PAUSED_NAME
    return False


def list_paused_engines(root_process_id: int) -> list[Process]:
    return list(filter(is_paused, list_descendants(root_process_id)))


def run_with_fault(
    inject_fault: Callable[[Process], None],
    edit_statement: str = "pass",
    *,
    subcommand: str = RUN_SUBCOMMAND,
    handler_timeout: str = "2m",
) -> Result:
    """Runs one seed of `create_stdio_project`'s engine, which runs `edit_statement` for each edit.

    `inject_fault` gets the engine's process in the first execution, before its first edit.
    """
    add_pause(edit_statement)
    with open("run.log", "w") as log:
        command = start_syncsim(
            subcommand,
            f"--engine engine --handler-timeout {handler_timeout} --scenario",
            SMALL_SCENARIO,
            stdout=log,
            stderr=subprocess.STDOUT,
        )
    has_injected_fault = False
    while command.poll() is None:
        for process in list_paused_engines(command.pid):
            if not has_injected_fault:
                inject_fault(process)
                has_injected_fault = True
            process.send_signal(signal.SIGUSR1)
        time.sleep(0.1)
    output = Path("run.log").read_text()
    print(output[-3000:])
    if not has_injected_fault:
        error_type = TimingError if command.returncode == INCOMPLETE_STATUS else SetupError
        raise error_type(f"syncsim exited with {command.returncode} before the engine's first edit")
    return Result(command.returncode, output, "")
