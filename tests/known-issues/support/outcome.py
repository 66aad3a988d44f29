"""Separates the symptom of a known bug from every other failure of a test."""

import time
from collections.abc import Callable
from typing import TypeVar

Value = TypeVar("Value")


class KnownFailure(Exception):
    """The test has observed the symptom of its bug."""


class SetupError(Exception):
    """A step has a result that is neither correct nor the symptom of the bug."""


class TimingError(SetupError):
    """A timeout expired or a race was lost before the test could observe either result."""


def check_outcome(description: str, *, is_correct: bool, has_symptom: bool) -> None:
    if is_correct:
        print(description)
    elif has_symptom:
        raise KnownFailure(description)
    else:
        raise SetupError(f"neither the correct result nor the known symptom: {description}")


def check_symptom(description: str, has_symptom: bool) -> None:
    """For an observation that has only two possible values."""
    check_outcome(description, is_correct=not has_symptom, has_symptom=has_symptom)


def poll_until(get_value: Callable[[], Value | None], timeout_seconds: float) -> Value | None:
    """Returns the first true result of `get_value`, or None after `timeout_seconds`."""
    deadline = time.monotonic() + timeout_seconds
    while not (value := get_value()):
        if time.monotonic() > deadline:
            return None
        time.sleep(0.05)
    return value


def wait_until(get_value: Callable[[], Value | None], description: str) -> Value:
    value = poll_until(get_value, 300)
    if value is None:
        raise TimingError(f"timeout of 300 s while waiting for {description}")
    return value
