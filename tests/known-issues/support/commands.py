"""Runs programs in the test's working directory.

An argument of type `str` is split at whitespace. Any other argument, such as a `Path`, is one word.
"""

import json
import re
import subprocess
from collections.abc import Collection
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from support.outcome import SetupError, TimingError, check_outcome

CHECKOUT = Path(__file__).resolve().parents[3]
REVIEW_STATUS = 5
VERDICT_STATUSES = (0, 1, 3, REVIEW_STATUS)
INCOMPLETE_STATUS = 4


@dataclass
class Result:
    status: int
    stdout: str
    stderr: str

    def find_line(self, pattern: str) -> str:
        """Returns the first line of the output that matches `pattern`, or an empty string."""
        match = re.search(f"(?m)^.*(?:{pattern}).*$", f"{self.stdout}\n{self.stderr}")
        return match[0].strip() if match else ""

    def expect_status(self, expected_status: int, *, symptom: str) -> None:
        """Another status is the known failure only if the output matches the pattern `symptom`."""
        line = self.find_line(symptom)
        check_outcome(
            f"exit status {self.status}, expected {expected_status}: {line}",
            is_correct=self.status == expected_status,
            has_symptom=bool(line),
        )

    def expect_pass(self, *, symptom: str) -> None:
        """For a correct engine, whose known failure is the false alarm `symptom`."""
        self.expect_status(0, symptom=symptom)

    def expect_failure(self) -> None:
        """For a defective engine, whose known failure is a pass."""
        self.expect_status(1, symptom="^PASS")


def split_arguments(*arguments: object) -> list[str]:
    return [
        word
        for argument in arguments
        for word in (argument.split() if isinstance(argument, str) else [str(argument)])
    ]


def run_program(*arguments: object, expected: Collection[int] = (0,), **options: Any) -> Result:
    """Raises unless the exit status is in `expected`. `options` go to `subprocess.run`."""
    command = split_arguments(*arguments)
    process = subprocess.run(command, capture_output=True, text=True, errors="replace", **options)
    print(f"$ {' '.join(command)}: exit status {process.returncode}")
    print(process.stderr[-1500:], process.stdout[:3000], sep="")
    if process.returncode not in expected:
        error_type = TimingError if process.returncode == INCOMPLETE_STATUS else SetupError
        raise error_type(f"{command} exited with {process.returncode}, expected one of {expected}")
    return Result(process.returncode, process.stdout, process.stderr)


def run_syncsim(*arguments: object, expected: Collection[int] = (0,), **options: Any) -> Result:
    return run_program("syncsim", *arguments, expected=expected, **options)


def start_syncsim(*arguments: object, **options: Any) -> subprocess.Popen[str]:
    return subprocess.Popen(split_arguments("syncsim", *arguments), text=True, **options)


def run_campaign(
    *arguments: object,
    output_directory: str = "output",
    shrinks_failures: bool = False,
    expected: Collection[int] = VERDICT_STATUSES,
) -> Result:
    limits = "--jobs 2 --timeout 25m" + ("" if shrinks_failures else " --max-shrink-count 0")
    return run_syncsim(
        "run", *arguments, limits, "--output-directory", output_directory, expected=expected
    )


def read_json(path: Path | str) -> Any:
    return json.loads(Path(path).read_text())
