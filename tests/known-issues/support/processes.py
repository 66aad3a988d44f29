"""Finds and kills the processes that a test has started."""

import contextlib
import ctypes
import os
import signal
from collections import defaultdict
from dataclasses import dataclass
from pathlib import Path

PR_SET_CHILD_SUBREAPER = 36


@dataclass
class Process:
    process_id: int
    parent_id: int

    def send_signal(self, signal_number: int) -> None:
        with contextlib.suppress(ProcessLookupError):
            os.kill(self.process_id, signal_number)


def become_subreaper() -> None:
    """Keeps orphans among the descendants of this process."""
    if ctypes.CDLL(None, use_errno=True).prctl(PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0) != 0:
        raise OSError(ctypes.get_errno(), "prctl(PR_SET_CHILD_SUBREAPER) failed")


def list_descendants(root_process_id: int) -> list[Process]:
    children: dict[int, list[Process]] = defaultdict(list)
    for name in filter(str.isdigit, os.listdir("/proc")):
        with contextlib.suppress(OSError, IndexError):
            tail = Path(f"/proc/{name}/stat").read_text(errors="replace").rpartition(") ")[2]
            process = Process(int(name), int(tail.split()[1]))
            children[process.parent_id].append(process)
    descendants = children.pop(root_process_id, [])
    for process in descendants:
        descendants.extend(children.pop(process.process_id, []))
    return descendants


def kill_descendants() -> None:
    while descendants := list_descendants(os.getpid()):
        for process in descendants:
            process.send_signal(signal.SIGKILL)
        with contextlib.suppress(ChildProcessError):
            os.wait()
