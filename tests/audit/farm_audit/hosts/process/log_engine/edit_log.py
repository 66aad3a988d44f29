"""A durable list of edits without duplicates."""

import json
import os
from typing import Any

Json = Any
DATA_DIRECTORY = "/data"


class EditLog:
    """Opening it discards a torn end of the file."""

    def __init__(self, name: str) -> None:
        self.edits: list[Json] = []
        self._file = open(f"{DATA_DIRECTORY}/{name}", "ab+", buffering=0)  # noqa: SIM115
        self._file.seek(0)
        valid_size = 0
        for line in self._file.read().split(b"\n")[:-1]:
            try:
                self.edits.append(json.loads(line))
            except ValueError:
                break
            valid_size += len(line) + 1
        self._file.truncate(valid_size)
        os.fsync(self._file.fileno())
        directory = os.open(DATA_DIRECTORY, os.O_RDONLY)
        os.fsync(directory)
        os.close(directory)

    def exclude_known_edits(self, edits: list[Json]) -> list[Json]:
        known_ids = {edit["id"] for edit in self.edits}
        return [edit for edit in edits if edit["id"] not in known_ids]

    def append_edits(self, edits: list[Json], is_durable: bool = True) -> None:
        if added := self.exclude_known_edits(edits):
            self._file.write("".join(f"{json.dumps(edit)}\n" for edit in added).encode())
            if is_durable:
                os.fsync(self._file.fileno())
            self.edits += added
