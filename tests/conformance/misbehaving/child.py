"""A child process that misbehaves at its first edit, as the option `misbehavior` selects.

The option `skipped_edit_count` makes it ignore that many edits before.
"""

import functools
import json
import mmap
import os
import signal
import subprocess
import sys
import threading
import time
from typing import Any


@functools.cache
def start_forks(has_private_memory: bool) -> None:
    """Starts five sleeping forks, once, that have 20 MiB each or that share 20 MiB."""
    block = b"x" * (20 << 20)
    reader, writer = os.pipe()
    for _ in range(5):
        if os.fork() == 0:
            if has_private_memory:
                block = block.upper()
            os.write(writer, b".")
            time.sleep(3600)
        os.read(reader, 1)


@functools.cache
def fill_memory_file(size_mebibytes: int) -> mmap.mmap:
    """Writes a file in memory, once, and returns a mapping whose first 40 MiB are resident."""
    descriptor = os.memfd_create("buffer")
    for _ in range(size_mebibytes):
        os.write(descriptor, b"x" * (1 << 20))
    pages = mmap.mmap(descriptor, 40 << 20)
    pages.find(b"y", 0)
    return pages


def misbehave(misbehavior: str, request_id: int) -> None:
    match misbehavior:
        case "exit_success":
            sys.exit(0)
        case "exception":
            raise RuntimeError("the reason on stderr")
        case "segfault":
            os.kill(os.getpid(), signal.SIGSEGV)
        case "killed":
            os.kill(os.getpid(), signal.SIGKILL)
        case "log_text":
            print("applying an edit")
        case "log_json":
            print(json.dumps({"level": "info"}))
        case "binary":
            sys.stdout.buffer.write(b"\xff\xfe\x00\n")
        case "respond_twice":
            print(json.dumps({"id": request_id}))
        case "unknown_effect":
            print(json.dumps({"id": request_id, "effects": [{"type": "teleport"}]}))
        case "even_connection":
            effect = {"type": "connect", "connection": 2, "peer": "backend"}
            print(json.dumps({"id": request_id, "effects": [effect]}))
        case "unsupported":
            message = "`os.mkdir` at child.py:1 cannot be simulated"
            error = {"kind": "mkdir", "message": message, "is_unsupported": True}
            print(json.dumps({"id": request_id, "error": error}))
        case "large_error":
            failure = {"kind": "large", "message": "word " * (2 << 20)}
            print(json.dumps({"id": request_id, "error": failure}))
        case "partial_result":
            print(json.dumps({"id": request_id, "is_partial": True, "result": 1}))
        case "endless_line" | "endless_response":
            sys.stdout.write('{"result": "' if misbehavior == "endless_response" else "")
            while True:
                sys.stdout.write("x" * 65536)
        case "sleep":
            time.sleep(3600)
        case "sleep_in_loop":
            while True:
                time.sleep(0.01)
        case "close_stdout":
            os.close(1)
            time.sleep(3600)
        case "spin":
            while True:
                pass
        case "allocate":
            blocks = [b"x" * (1 << 20) for _ in range(512)]
            time.sleep(len(blocks))
        case "brief_peak":
            del [b"x" * (72 << 20)][0]
        case "brief_peak_then_exception":
            raise RuntimeError(len(b"x" * (72 << 20)))
        case "brief_peak_in_subprocess":
            subprocess.run([sys.executable, "-c", "b'x' * (72 << 20)"], check=True)
        case "double":
            text = b"x"
            while True:
                text += text
        case "private_forks" | "shared_forks":
            start_forks(has_private_memory=misbehavior == "private_forks")
        case "private_forks_then_sleep":
            start_forks(has_private_memory=True)
            time.sleep(3600)
        case "many_threads":
            for _ in range(4_200 - threading.active_count()):
                threading.Thread(target=time.sleep, args=[3600], daemon=True).start()
        case "refused_allocation":
            bytearray(1 << 50)
        case "memory_file":
            fill_memory_file(72)
        case "small_memory_file":
            fill_memory_file(40)
        case "orphan":
            # The process that allocates outlives its parent, and reports when it has the memory.
            script = "import time; block = b'x' * (72 << 20); print(flush=True); time.sleep(3600)"
            with subprocess.Popen(
                ["sh", "-c", '"$0" -c "$1" &', sys.executable, script], stdout=subprocess.PIPE
            ) as shell:
                shell.wait()
                if shell.stdout:
                    shell.stdout.readline()
        case "terminated":
            os.kill(os.getpid(), signal.SIGTERM)


def main() -> None:
    misbehavior = ""
    skipped_edit_count = 0
    while line := sys.stdin.readline():
        request = json.loads(line)
        result: Any = None
        if request["type"] == "configure":
            misbehavior = request["options"]["misbehavior"]
            skipped_edit_count = int(request["options"].get("skipped_edit_count", 0))
            version = 2 if misbehavior == "future_version" else 1
            result = {"protocol_version": version, "name": "misbehaving", "model": "notebook"}
            if misbehavior == "broken_check":
                contract = {"edit_kinds": ["touch"], "survived_faults": []}
                result |= {"model": "custom", "contract": contract, "checks": ["model"]}
        elif request["type"] == "check":
            raise RuntimeError("a defect of the check")
        elif request["type"] == "list_items":
            result = "no list" if misbehavior == "invalid_result" else []
        elif request["type"] == "read_notebook":
            result = {}
        elif request["type"] == "apply_edit" and skipped_edit_count > 0:
            skipped_edit_count -= 1
        elif request["type"] == "apply_edit":
            misbehave(misbehavior, request["id"])
        print(json.dumps({"id": request["id"], "result": result}), flush=True)


if __name__ == "__main__":
    main()
