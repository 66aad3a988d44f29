"""The data directory of a store node or the cache of a worker, and the faults that apply to it."""

import contextlib
import os
import random
import shutil
import stat
from collections.abc import Sequence
from dataclasses import dataclass
from pathlib import Path

PAGE_BYTES = 4096


@dataclass(frozen=True)
class Disk:
    directory: Path

    def back_up_files(self) -> None:
        _replace_directory(self.directory.with_name("backup"), self.directory)

    def roll_back_files(self) -> None:
        _replace_directory(self.directory, self.directory.with_name("backup"))

    def wipe_files(self) -> None:
        if self.directory.exists():
            shutil.rmtree(self.directory)
        self.directory.mkdir()

    def lose_files(self, generator: random.Random) -> None:
        generator.choice((self.wipe_files, self.roll_back_files))()

    def corrupt_files(self, generator: random.Random) -> None:
        """Damages one or more of the log, the state and all builds."""
        patterns = generator.choice((["log.redb"], ["state.redb"], [], ["*.redb"]))
        if self.directory.name == "cache":
            patterns = ["*.build", "blobs/*", "lists/*"]
        elif not patterns or generator.random() < 0.25:
            patterns = [*patterns, "*build*"]
        for path in sorted(path for pattern in patterns for path in self.directory.glob(pattern)):
            # A running node may delete the file.
            with contextlib.suppress(FileNotFoundError):
                corrupt_file(path, generator)

    def damage_extracted_builds(self, generator: random.Random) -> None:
        """Deletes or corrupts one file in each directory of a running worker's builds."""
        for directory, _, names in os.walk(self.directory / "extracted"):
            for name in generator.sample(names, min(len(names), 1)):
                path = Path(directory, name)
                # The worker may delete the file, or be executing it. A link may leave the cache.
                with contextlib.suppress(OSError):
                    if path.is_symlink() or generator.random() < 0.5:
                        path.unlink()
                    else:
                        corrupt_file(path, generator)


def corrupt_file(
    path: Path,
    generator: random.Random,
    kinds: Sequence[str] = ("flip", "flip", "zero", "truncate"),
) -> None:
    """Truncates the file, or flips a bit in or zeroes up to 64 of the pages that are in use."""
    kind = generator.choice(kinds)
    mode = path.stat().st_mode
    path.chmod(mode | stat.S_IWUSR)
    with path.open("r+b", buffering=0) as file:
        os.fchmod(file.fileno(), mode)
        size = os.fstat(file.fileno()).st_size
        if kind == "truncate":
            file.truncate(generator.randrange(size + 1) // 2)
            return
        remaining_count = generator.choice((1, 8, 64))
        offsets = range(0, size, PAGE_BYTES)
        for offset in generator.sample(offsets, len(offsets)):
            content = os.pread(file.fileno(), PAGE_BYTES, offset).rstrip(b"\0")
            if not content:
                continue
            if kind == "zero":
                os.pwrite(file.fileno(), bytes(len(content)), offset)
            else:
                index = generator.randrange(len(content))
                byte = content[index] ^ 1 << generator.randrange(8)
                os.pwrite(file.fileno(), bytes([byte]), offset + index)
            remaining_count -= 1
            if not remaining_count:
                return


def _replace_directory(destination: Path, source: Path) -> None:
    if destination.exists():
        shutil.rmtree(destination)
    shutil.copytree(source, destination)
