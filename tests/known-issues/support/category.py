"""What a known bug does to a user."""

from enum import Enum


class Category(Enum):
    """The sections of docs/known-issues.md, worst first. Each value is a heading."""

    DATA_LOSS_OR_LEAK = "Lost data and leaks"
    WRONG_PASS = "A defective engine or a regression passes"
    WRONG_FAILURE = "A correct engine or an unchanged build fails"
    REPLAY = "A failure does not replay"
    OTHER = "Other"
