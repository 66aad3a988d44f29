"""The conformance engine, whose executions each take `hold_mib` MiB and `sleep_seconds` seconds."""

import json
import sys
import time
import types

import engine

read_input_line = sys.stdin.readline
options: dict[str, str] = {}
held_memory: list[bytes] = []


def read_request() -> str:
    line = read_input_line()
    if not line:
        return line
    request = json.loads(line)
    if request.get("type") == "configure":
        options.update(request["options"])
        return json.dumps({**request, "options": {}})
    if request.get("type") == "start_client" and not held_memory:
        held_memory.append(b"x" * (int(options.get("hold_mib", 0)) << 20))
        time.sleep(float(options["sleep_seconds"]))
    return line


sys.stdin = types.SimpleNamespace(readline=read_request)
engine.main()
