"""The process of one store node or worker, and the faults that apply to it."""

import contextlib
import os
import resource
import signal
import subprocess
import threading
from collections import deque
from pathlib import Path

from .program import AuditError, get_environment

EXIT_TIMEOUT_SECONDS = 60


class NodeProcess:
    """`may_exit` is set while a fault justifies an exit."""

    def __init__(self, command: list[str], log_file: Path, variables: dict[str, str]) -> None:
        self.may_exit = False
        self._last_lines: deque[bytes] = deque(maxlen=20)
        # For `forbid_file_writes`, the output is a pipe and SIGXFSZ stays ignored, as in Python.
        self._process = subprocess.Popen(
            command,
            stdin=subprocess.DEVNULL,
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            env=get_environment() | variables,
            start_new_session=True,
            restore_signals=False,
        )
        self._log_thread = threading.Thread(target=self._copy_output, args=(log_file,), daemon=True)
        self._log_thread.start()

    def get_exit_status(self) -> int | None:
        return self._process.poll()

    def get_last_output(self) -> str:
        """Requires that the process has ended."""
        self._log_thread.join()
        return b"".join(self._last_lines).decode(errors="replace")

    def kill_group(self) -> None:
        if self._process.returncode is None:
            with contextlib.suppress(ProcessLookupError):
                os.killpg(self._process.pid, signal.SIGKILL)
        self._process.wait()

    def terminate_process(self) -> None:
        self._process.terminate()
        if self.wait_for_exit() is None:
            self.kill_group()
            raise AuditError(f"{self._process.args!r} ignored SIGTERM for {EXIT_TIMEOUT_SECONDS} s")

    def wait_for_exit(self) -> int | None:
        """Returns the exit status, or None after `EXIT_TIMEOUT_SECONDS`."""
        with contextlib.suppress(subprocess.TimeoutExpired):
            return self._process.wait(EXIT_TIMEOUT_SECONDS)
        return None

    def has_signal_handler(self, number: signal.Signals) -> bool:
        status = Path("/proc", str(self._process.pid), "status").read_text()
        mask = int(status.split("SigCgt:")[1].split()[0], 16)
        return bool(mask >> (number - 1) & 1)

    def send_signal(self, number: signal.Signals) -> None:
        self._process.send_signal(number)

    def signal_descendants(self, number: signal.Signals) -> None:
        for process_id in list_descendants(self._process.pid):
            with contextlib.suppress(ProcessLookupError):
                os.kill(process_id, number)

    def pause_threads(self) -> None:
        """Returns once every thread of the process has stopped."""
        os.kill(self._process.pid, signal.SIGSTOP)
        os.waitid(os.P_PID, self._process.pid, os.WSTOPPED | os.WEXITED | os.WNOWAIT)

    def resume_threads(self) -> None:
        self._process.send_signal(signal.SIGCONT)

    def forbid_file_writes(self) -> None:
        """Simulates a full disk with a file size limit of 0."""
        self.set_limit(resource.RLIMIT_FSIZE, 0)

    def set_limit(self, resource_kind: int, limit: int) -> None:
        resource.prlimit(self._process.pid, resource_kind, (limit, limit))

    def _copy_output(self, log_file: Path) -> None:
        assert self._process.stdout
        with self._process.stdout as output, log_file.open("ab", buffering=0) as log:
            for line in output:
                log.write(line)
                self._last_lines.append(line)


def list_descendants(process_id: int) -> list[int]:
    """Returns each process before its children."""
    children: dict[int, list[int]] = {}
    for name in filter(str.isdigit, os.listdir("/proc")):
        with contextlib.suppress(OSError, IndexError):
            parent_id = int(Path("/proc", name, "stat").read_bytes().rsplit(b")", 1)[1].split()[1])
            children.setdefault(parent_id, []).append(int(name))
    descendants = list(children.get(process_id, []))
    for descendant in descendants:
        descendants += children.get(descendant, [])
    return descendants
