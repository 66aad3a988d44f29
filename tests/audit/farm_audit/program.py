"""Runs commands of the `syncsim` program."""

import os
import subprocess
import sys
from pathlib import Path

REPOSITORY = Path(__file__).resolve().parents[3]
COMMAND_TIMEOUT_SECONDS = 900
ALL_STATUSES = (0, 1, 2, 3, 4)

_running_commands: set[subprocess.Popen[str]] = set()


class AuditError(Exception):
    """The audit cannot continue, because a command failed or the farm made no progress."""


def get_program_path() -> Path:
    return Path(os.environ.get("SYNCSIM", REPOSITORY / "target/release/syncsim")).absolute()


def get_environment() -> dict[str, str]:
    """Puts this interpreter first on `PATH`, because a version manager's shim costs 150 ms."""
    path = f"{Path(sys.executable).parent}{os.pathsep}{os.environ.get('PATH', os.defpath)}"
    return {**os.environ, "PATH": path, "NO_COLOR": "1"}


def start_syncsim(*arguments: object) -> subprocess.Popen[str]:
    return subprocess.Popen(
        [str(get_program_path()), *map(str, arguments)],
        stdin=subprocess.DEVNULL,
        stdout=subprocess.PIPE,
        stderr=subprocess.PIPE,
        text=True,
        env=get_environment(),
    )


def run_syncsim(
    *arguments: object, expected_statuses: tuple[int, ...] = (0,)
) -> subprocess.CompletedProcess[str]:
    command = " ".join(map(str, (get_program_path(), *arguments)))
    try:
        with start_syncsim(*arguments) as process:
            _running_commands.add(process)
            try:
                stdout, stderr = process.communicate(timeout=COMMAND_TIMEOUT_SECONDS)
            finally:
                process.kill()
                _running_commands.discard(process)
    except (OSError, subprocess.TimeoutExpired) as error:
        raise AuditError(f"cannot run {command}: {error}") from error
    if process.returncode not in expected_statuses:
        raise AuditError(f"{command} exited with status {process.returncode}: {stderr[-2000:]}")
    return subprocess.CompletedProcess(command, process.returncode, stdout, stderr)


def kill_running_commands() -> None:
    for process in list(_running_commands):
        process.kill()
