"""A SIGABRT that another process sends to a child engine becomes the engine's result."""

import signal

from support.engines import create_stdio_project
from support.pauses import run_with_fault


def test_behavior(is_control: bool) -> None:
    create_stdio_project()
    signal_number = signal.SIGKILL if is_control else signal.SIGABRT
    result = run_with_fault(lambda process: process.send_signal(signal_number))
    result.expect_pass(symptom="engine_error|nondeterminism")
