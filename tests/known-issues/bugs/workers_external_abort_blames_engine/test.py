"""An external SIGABRT or SIGSEGV of a child engine counts as the engine's crash."""

import signal

from support.category import Category
from support.engines import create_stdio_project
from support.pauses import run_with_fault

CATEGORY = Category.WRONG_FAILURE


def test_behavior(is_control: bool) -> None:
    create_stdio_project()
    signal_number = signal.SIGKILL if is_control else signal.SIGABRT
    result = run_with_fault(lambda process: process.send_signal(signal_number))
    result.expect_pass(symptom="engine_error|nondeterminism")
