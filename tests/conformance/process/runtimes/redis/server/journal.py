"""The journal of ../../../python as a list in Redis, which it starts as a child process."""

import json
import os
import socket
import subprocess
import time
from typing import Any

START_POLL_SECONDS = 0.1


class Journal:
    """Holds its entries in memory too. `append` returns once they are durable."""

    def __init__(self, is_synced: bool) -> None:
        remove_torn_tail("/data/appendonlydir/appendonly.aof.1.incr.aof")
        # Redis serves what a process crash has left in the page cache.
        os.sync()
        options = ["--appendonly", "yes", "--appendfsync", "always" if is_synced else "no"]
        self.server = subprocess.Popen(["redis-server", "--dir", "/data", *options])
        while True:
            try:
                self.stream = socket.create_connection(("127.0.0.1", 6379)).makefile("rwb")
                bodies = self.run_command("LRANGE", "entries", "0", "-1")
                break
            except OSError:
                if self.server.poll() is not None:
                    raise
                time.sleep(START_POLL_SECONDS)
        self.entries: list[Any] = [json.loads(body) for body in bodies]

    def append(self, entries: list[Any]) -> None:
        self.run_command("RPUSH", "entries", *map(json.dumps, entries))
        self.entries += entries

    def run_command(self, *words: str) -> Any:
        arguments = "".join(f"${len(word)}\r\n{word}\r\n" for word in words)
        self.stream.write(f"*{len(words)}\r\n{arguments}".encode())
        self.stream.flush()
        return self.read_reply()

    def read_reply(self) -> Any:
        line = self.stream.readline()
        if line[:1] == b"*":
            return [self.read_reply() for _ in range(int(line[1:]))]
        if line[:1] == b"$":
            return self.stream.read(int(line[1:]) + 2)
        if line[:1] == b":":
            return int(line[1:])
        raise OSError(f"Redis has answered {line!r}")


def remove_torn_tail(path: str) -> None:
    """Redis accepts a truncated last command, but not the zeros of a sector that was lost."""
    if os.path.exists(path):
        with open(path, "r+b") as file:
            file.truncate(len(file.read().split(b"\0")[0]))
