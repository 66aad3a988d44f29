"""Runs commands of the `syncsim` program."""

import os
import subprocess
from pathlib import Path

REPOSITORY = Path(__file__).resolve().parents[2]
COMMAND_TIMEOUT_SECONDS = 900


class AuditError(Exception):
    """The audit cannot continue, because a command failed or the farm made no progress."""


def get_program_path() -> Path:
    return Path(os.environ.get("SYNCSIM", REPOSITORY / "target/release/syncsim")).absolute()


def run_syncsim(
    *arguments: object, expected_statuses: tuple[int, ...] = (0,)
) -> subprocess.CompletedProcess[str]:
    command = [str(get_program_path()), *map(str, arguments)]
    try:
        result = subprocess.run(
            command, capture_output=True, text=True, timeout=COMMAND_TIMEOUT_SECONDS, check=False
        )
    except (OSError, subprocess.TimeoutExpired) as error:
        raise AuditError(f"cannot run {' '.join(command)}: {error}") from error
    if result.returncode not in expected_statuses:
        raise AuditError(
            f"{' '.join(command)} exited with status {result.returncode}: {result.stderr[-2000:]}"
        )
    return result
