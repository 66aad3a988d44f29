"""Observes system calls in the process host."""

import json
from collections.abc import Sequence

from support.engines import run_engine
from support.files import write_file
from support.outcome import check_outcome

MANIFEST = """version = 1
host = "process"
model = "rows"
files = FILES
contract.transport_mode = "ordered"
backend.command = ["python3", "backend.py"]
client.command = ["python3", "client.py"]
"""
IDLE_SOURCE = "import signal\nsignal.pause()\n"
REPORT_SOURCE = """
import json, os, signal
os.write(3, json.dumps({"error": {"kind": f"result={result};", "message": ""}}).encode() + b"\\n")
signal.pause()
"""


def check_probe(
    source: str,
    *,
    expected: str,
    symptom: str,
    files: Sequence[str] = (),
    client_source: str = IDLE_SOURCE,
) -> None:
    """Runs the Python code `source` as a backend, and compares its variable `result`."""
    paths = ["backend.py", "client.py", *files]
    write_file("engine/syncsim.toml", MANIFEST.replace("FILES", json.dumps(paths)))
    write_file("engine/client.py", client_source)
    write_file("engine/backend.py", source + REPORT_SOURCE)
    write_file("engine/scenario.toml", 'client_count = 1\nedit_count = 2\nduration = "1m"\n')
    line = run_engine(1).find_line("result=|Harness error: unsupported")
    check_outcome(
        f"expected result={expected}: {line}",
        is_correct=f"result={expected};" in line or "unsupported" in line,
        has_symptom=f"result={symptom};" in line,
    )
