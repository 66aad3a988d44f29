"""Runs commands of the `syncsim` program."""

import os
import subprocess
import sys
from pathlib import Path

from .history import Probe

REPOSITORY = Path(__file__).resolve().parents[3]
COMMAND_TIMEOUT_SECONDS = 900
ALL_STATUSES = (0, 1, 2, 3, 4, 5)

_running_commands: set[subprocess.Popen[str]] = set()


class AuditError(Exception):
    """The audit cannot continue, because a command failed or the farm made no progress."""


def get_program_path() -> Path:
    return Path(os.environ.get("SYNCSIM", REPOSITORY / "target/release/syncsim")).absolute()


def get_environment() -> dict[str, str]:
    """Puts this interpreter first on `PATH`, because a version manager's shim costs 150 ms."""
    path = f"{Path(sys.executable).parent}{os.pathsep}{os.environ.get('PATH', os.defpath)}"
    return {**os.environ, "PATH": path, "NO_COLOR": "1"}


def start_syncsim(*arguments: object, program: Path | None = None) -> subprocess.Popen[str]:
    """`program` replaces the audited `syncsim`, as in `run_syncsim`."""
    return subprocess.Popen(
        [str(program or get_program_path()), *map(str, arguments)],
        stdin=subprocess.DEVNULL,
        stdout=subprocess.PIPE,
        stderr=subprocess.PIPE,
        text=True,
        env=get_environment(),
    )


def run_syncsim(
    *arguments: object, expected_statuses: tuple[int, ...] = (0,), program: Path | None = None
) -> subprocess.CompletedProcess[str]:
    command = " ".join(map(str, (program or get_program_path(), *arguments)))
    try:
        with start_syncsim(*arguments, program=program) as process:
            _running_commands.add(process)
            try:
                stdout, stderr = process.communicate(timeout=COMMAND_TIMEOUT_SECONDS)
            finally:
                process.kill()
                _running_commands.discard(process)
    except (OSError, subprocess.TimeoutExpired) as error:
        raise AuditError(f"cannot run {command}: {error}") from error
    if process.returncode not in expected_statuses:
        output = stderr[-2000:] or stdout[-2000:]
        raise AuditError(f"{command} exited with status {process.returncode}: {output}")
    return subprocess.CompletedProcess(command, process.returncode, stdout, stderr)


def probe_status(
    topic: str,
    description: str,
    expected: list[int],
    *arguments: object,
    program: Path | None = None,
) -> Probe:
    """Runs a command whose exit status must be one of `expected`."""
    result = run_syncsim(*arguments, expected_statuses=ALL_STATUSES, program=program)
    return Probe(topic, description, expected, result.returncode, result.stderr[-300:])


def kill_running_commands() -> None:
    for process in list(_running_commands):
        process.kill()
