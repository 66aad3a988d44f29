"""Finds what had been observed before a request was sent."""

import bisect
import itertools
from collections.abc import Iterable


class Timeline:
    """The running maximum of (time, value) observations."""

    def __init__(self, observations: Iterable[tuple[int, int]]) -> None:
        ordered = sorted(observations)
        self._times = [time for time, _ in ordered]
        self._maxima = list(itertools.accumulate((value for _, value in ordered), max))

    def get_maximum_before(self, time: int) -> int:
        """Returns 0 if nothing was observed before `time`."""
        index = bisect.bisect_left(self._times, time)
        return self._maxima[index - 1] if index else 0
