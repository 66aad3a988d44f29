"""`setpriority` has no effect and is not `unsupported`. It is one of CPython's differing tests."""

from support.probe import check_probe

SOURCE = """import os
os.setpriority(os.PRIO_PROCESS, 0, PRIORITY)
result = os.getpriority(os.PRIO_PROCESS, 0)
"""


def test_behavior(is_control: bool) -> None:
    priority = "0" if is_control else "1"
    check_probe(SOURCE.replace("PRIORITY", priority), expected=priority, symptom="0")
