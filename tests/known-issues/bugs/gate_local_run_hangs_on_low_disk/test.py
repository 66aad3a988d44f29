"""A local `run` waits without end, and without a message, once its disk has under 128 MiB free."""

import os
import re
import shutil
import subprocess
from pathlib import Path

from support.commands import start_syncsim
from support.disk import mount_tmpfs
from support.files import write_file
from support.outcome import KnownFailure, SetupError, TimingError, poll_until

IS_INTERMITTENT = True


def test_behavior(is_control: bool) -> None:
    Path("disk").mkdir()
    mount_tmpfs("disk", 450)
    write_file("small.toml", 'client_count = 2\nedit_count = 5\nduration = "10s"\n')
    process = start_syncsim(
        "run --scenario small.toml --seed-count 8000 --jobs 2 --timeout 20m",
        "--output-directory disk/output",
        stderr=subprocess.PIPE,
    )
    if not any(line.startswith("Running ") for line in process.stderr or []):
        raise SetupError(f"`run` exited with {process.wait()} before it started the campaign")
    free_bytes = (200 if is_control else 100) << 20
    with open("disk/other-data", "wb") as file:
        os.posix_fallocate(file.fileno(), 0, shutil.disk_usage("disk").free - free_bytes)
    if poll_until(lambda: process.poll() is not None, 75):
        return
    process.terminate()
    output = process.communicate()[1]
    if re.search(r"disk(?!/)|space", output):
        return
    counts = re.findall(r"([\d,]+)/8,000 seeds", output)
    if len(counts) < 4 or counts[-4] != counts[-1]:
        raise TimingError("the campaign was still making progress after 75 s")
    raise KnownFailure(f"`run` stayed at {counts[-1]} of 8,000 seeds, and did not mention the disk")
