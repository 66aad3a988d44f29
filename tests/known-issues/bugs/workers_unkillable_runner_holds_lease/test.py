"""A runner that SIGKILL does not end, as on a hung disk, holds its lease.

A tracer that keeps the runner in its exit stop stands in for the uninterruptible sleep.
"""

import ctypes
import os
import signal
import threading
from pathlib import Path

from support.engines import create_stdio_project
from support.outcome import TimingError, check_symptom
from support.pauses import run_with_fault
from support.processes import Process, list_descendants

IS_INTERMITTENT = True
PTRACE_SEIZE = 0x4206
PTRACE_O_TRACEEXIT = 0x40
# The executor kills a stopped runner after 6 s.
TRACE_SECONDS = 45


def find_fork_server(engine: Process) -> Process:
    """Returns the outermost ancestor of `engine` that is not the command or its worker."""
    processes = {process.process_id: process for process in list_descendants(os.getpid())}
    server = engine
    while Path(f"/proc/{server.parent_id}/exe").readlink().name != "syncsim":
        server = processes[server.parent_id]
    return server


def test_behavior(is_control: bool) -> None:
    create_stdio_project()
    is_traced = threading.Event()
    is_released = threading.Event()

    def trace_process(process: Process) -> None:
        """The tracee is released when this thread ends."""
        if ctypes.CDLL(None).ptrace(PTRACE_SEIZE, process.process_id, 0, PTRACE_O_TRACEEXIT) == 0:
            is_traced.set()
            threading.Event().wait(TRACE_SECONDS)
        is_released.set()

    def block_runner(engine: Process) -> None:
        server = find_fork_server(engine)
        if not is_control:
            threading.Thread(target=trace_process, args=[server], daemon=True).start()
            if not is_traced.wait(10):
                raise TimingError(f"cannot trace the process {server.process_id}")
        server.send_signal(signal.SIGSTOP)

    result = run_with_fault(block_runner, handler_timeout="1s")
    if result.status != 0:
        raise TimingError(f"`run` exited with {result.status} under the handler timeout of 1 s")
    check_symptom(
        f"`run` waited for the runner's release: {is_released.is_set()}", is_released.is_set()
    )
