"""A kill of an engine becomes its result if a launcher reports every failure with status 1."""

import signal

from support.engines import create_stdio_project
from support.files import write_file
from support.pauses import run_with_fault

LAUNCHER_SOURCE = """import subprocess, sys
status = subprocess.call(["python3", "engine.py"])
sys.exit(EXIT_STATUS)
"""


def test_behavior(is_control: bool) -> None:
    create_stdio_project(command="python3 data/launcher.py")
    exit_status = "status" if is_control else "1 if status else 0"
    write_file("engine/data/launcher.py", LAUNCHER_SOURCE.replace("EXIT_STATUS", exit_status))
    result = run_with_fault(lambda process: process.send_signal(signal.SIGKILL))
    result.expect_pass(symptom="engine_error|nondeterminism")
