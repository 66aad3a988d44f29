"""The server's journal in a preallocated file. The defect: a failed sync is only repeated."""

import json
import mmap
import os
import sys
import time
from collections.abc import Callable
from typing import Any

FILE_BYTES = 256 << 10


class Journal:
    def __init__(self, is_synced: bool) -> None:
        self.descriptor = os.open("/data/journal", os.O_RDWR | os.O_CREAT)
        os.ftruncate(self.descriptor, FILE_BYTES)
        os.fsync(self.descriptor)
        content = os.pread(self.descriptor, FILE_BYTES, 0).rstrip(b"\0")
        self.entries = [json.loads(line) for line in content.replace(b"\0", b"").splitlines()]
        self.offset = len(content)
        self.mapping = mmap.mmap(self.descriptor, 0) if sys.argv[1] == "msync" else None

    def append(self, entries: list[Any]) -> None:
        data = b"".join(json.dumps(entry).encode() + b"\n" for entry in entries)
        if self.mapping:
            self.mapping[self.offset : self.offset + len(data)] = data
            repeat_until_success(self.mapping.flush)
        else:
            repeat_until_success(lambda: os.pwrite(self.descriptor, data, self.offset))
            repeat_until_success(lambda: os.fsync(self.descriptor))
        self.offset += len(data)
        self.entries += entries


def repeat_until_success(call: Callable[[], object]) -> object:
    while True:
        try:
            return call()
        except OSError:
            time.sleep(5)
