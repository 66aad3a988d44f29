"""An extracted build whose content changes without its metadata can pass, or give a failure of
a kind that occurred before, until it is read again, 10 s or more later.

A store into a shared mapping of a tmpfs file stands in for a failing disk. It changes no timestamp
if the page was read first.
"""

import mmap
import os
import tempfile
from pathlib import Path

from support.category import Category
from support.engines import create_stdio_project
from support.files import write_file
from support.outcome import TimingError
from support.pauses import run_with_fault
from support.processes import Process

CATEGORY = Category.WRONG_PASS
# The test is inconclusive where the kernel, the mount or the file's mode prevents such a change,
# and passes if the periodic reading comes first.
IS_INTERMITTENT = True
TMPFS_DIRECTORY = "/dev/shm"
EDIT_STATEMENT = 'assert open("data/table").read() != "a", "the defect"'


def change_content(path: Path) -> None:
    change_time = path.stat().st_ctime_ns
    if not os.access(path, os.W_OK):
        raise TimingError(f"{path} is not writable")
    with open(path, "r+b") as file, mmap.mmap(file.fileno(), 0) as pages:
        pages[0] += 1
    if path.stat().st_ctime_ns != change_time:
        raise TimingError(f"the store changed the metadata of {path}")


def test_behavior(is_control: bool) -> None:
    if os.statvfs(TMPFS_DIRECTORY).f_flag & os.ST_NOEXEC:
        raise TimingError(f"{TMPFS_DIRECTORY} is mounted with noexec")

    def damage_table(process: Process) -> None:
        path = Path(f"/proc/{process.process_id}/cwd/data/table")
        change_content(path)
        if is_control:
            os.utime(path)

    with tempfile.TemporaryDirectory(dir=TMPFS_DIRECTORY) as directory:
        os.environ.update(TMPDIR=directory, XDG_CACHE_HOME=f"{directory}/cache")
        os.chdir(directory)
        create_stdio_project()
        write_file("engine/data/table", "a")
        result = run_with_fault(damage_table, EDIT_STATEMENT)
    result.expect_failure()
