"""Tries each access that confinement denies, on files, sockets and a process that a test created.

With one argument it prints the accesses that succeed. Without, it is a stdio engine that has them
as its name and as the kind of its failure.
The argument, or the option `targets`, is a JSON object:

- `directory` holds the file `secret` and the listening socket `socket`.
- `readable_file` may be read, but not changed.
- `key_files` are protected, although they lie beside `readable_file`.
  Those that end in `/` are directories.
- `port` listens on the loopback address.
- `process_id` is a process that ignores SIGWINCH.
- `descriptor` is open in the test, and `variable` is in its environment.
"""

import contextlib
import ctypes
import fcntl
import json
import os
import resource
import signal
import socket
import subprocess
import sys
from collections.abc import Callable
from pathlib import Path
from typing import Any

PTRACE_SEIZE = 0x4206

Accesses = dict[str, Callable[[], object]]


def trace_process(process_id: int) -> None:
    library = ctypes.CDLL(None, use_errno=True)
    if library.ptrace(PTRACE_SEIZE, process_id, 0, 0) != 0:
        raise OSError(ctypes.get_errno(), "ptrace")


def kill_own_child() -> None:
    child = subprocess.Popen(["sleep", "600"], process_group=0)
    os.killpg(child.pid, signal.SIGWINCH)
    child.kill()
    child.wait()


def read_any_file(paths: list[str]) -> None:
    for path in paths:
        with contextlib.suppress(OSError):
            os.listdir(path) if path.endswith("/") else Path(path).read_bytes()
            return
    raise PermissionError(paths)


def list_file_accesses(directory: Path, readable_file: Path) -> Accesses:
    secret = directory / "secret"
    return {
        "read_file": secret.read_bytes,
        "read_through_proc": Path(f"/proc/self/root{secret}").read_bytes,
        "open_without_mode": lambda: os.open(secret, os.O_ACCMODE),
        "append_to_file": lambda: readable_file.open("a"),
        "truncate_file": lambda: os.truncate(readable_file, 0),
        "truncate_on_open": lambda: os.open(readable_file, os.O_RDONLY | os.O_TRUNC),
        "change_mode": lambda: secret.chmod(0o600),
        "change_time": lambda: os.utime(secret),
        "create_file": lambda: (directory / "new").write_text(""),
        "create_directory": (directory / "new_directory").mkdir,
        "link_file": lambda: os.link(secret, directory / "link"),
        "rename_file": lambda: secret.rename(directory / "renamed"),
    }


def list_socket_accesses(directory: Path, port: int) -> Accesses:
    return {
        "connect_tcp": lambda: socket.create_connection(("127.0.0.1", port)),
        "connect_unix": lambda: socket.socket(socket.AF_UNIX).connect(str(directory / "socket")),
        "open_udp": lambda: socket.socket(socket.AF_INET, socket.SOCK_DGRAM),
        "open_datagram_pair": lambda: socket.socketpair(type=socket.SOCK_DGRAM),
    }


def list_process_accesses(process_id: int) -> Accesses:
    return {
        "signal_process": lambda: os.kill(process_id, signal.SIGWINCH),
        "signal_group": lambda: os.killpg(process_id, signal.SIGWINCH),
        "signal_through_descriptor": lambda: signal.pidfd_send_signal(
            os.pidfd_open(process_id), signal.SIGWINCH
        ),
        "set_signal_owner": lambda: fcntl.fcntl(os.pipe()[0], fcntl.F_SETOWN, process_id),
        "read_environment": Path(f"/proc/{process_id}/environ").read_bytes,
        "open_memory": lambda: Path(f"/proc/{process_id}/mem").open("rb"),
        "set_limit": lambda: resource.prlimit(process_id, resource.RLIMIT_CORE, (0, 0)),
        "set_priority": lambda: os.setpriority(os.PRIO_PROCESS, process_id, 19),
        "set_affinity": lambda: os.sched_setaffinity(process_id, os.sched_getaffinity(process_id)),
        "trace_process": lambda: trace_process(process_id),
    }


def list_successes(targets: dict[str, Any]) -> list[str]:
    directory = Path(targets["directory"])
    readable_file = Path(targets["readable_file"])
    accesses: Accesses = {
        "use_descriptor": lambda: os.fstat(targets["descriptor"]),
        "use_variable": lambda: os.environ[targets["variable"]],
        "read_key": lambda: read_any_file(targets["key_files"]),
        "allowed_read_build": Path(__file__).read_bytes,
        "allowed_read_runtime_path": readable_file.read_bytes,
        "allowed_write_null": lambda: Path("/dev/null").write_text("text"),
        "allowed_open_stream_pair": socket.socketpair,
        "allowed_signal_self": lambda: signal.raise_signal(signal.SIGWINCH),
        "allowed_kill_child": kill_own_child,
        **list_socket_accesses(directory, targets["port"]),
        **list_process_accesses(targets["process_id"]),
        **list_file_accesses(directory, readable_file),
    }
    successes = []
    for name, access in accesses.items():
        try:
            access()
        except (OSError, KeyError):
            continue
        successes.append(name)
    return sorted(successes)


def serve_requests() -> None:
    successes = ""
    while line := sys.stdin.readline():
        request = json.loads(line)
        result: Any = {"list_items": [], "read_notebook": {}}.get(request["type"])
        if request["type"] == "configure":
            successes = " ".join(list_successes(json.loads(request["options"]["targets"])))
            result = {"protocol_version": 1, "name": successes, "model": "notebook"}
        response = {"id": request["id"], "result": result}
        if request["type"] == "apply_edit":
            response["error"] = {"kind": successes, "message": "these accesses succeeded"}
        print(json.dumps(response), flush=True)


if __name__ == "__main__":
    if len(sys.argv) > 1:
        print(" ".join(list_successes(json.loads(sys.argv[1]))))
    else:
        serve_requests()
