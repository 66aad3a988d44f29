"""Separates the symptom of a known bug from every other failure of a test."""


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
