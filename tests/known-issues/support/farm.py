"""A farm on loopback. Its processes end with the test."""

import random
import socket
from pathlib import Path
from typing import Any

from support.commands import (
    Result,
    run_syncsim,
    start_syncsim,
)
from support.outcome import SetupError

# These are below the ephemeral ports, so no outgoing connection takes one while a node restarts.
PORT_RANGE = range(27000, 28000)
port_locks: list[socket.socket] = []


def allocate_port() -> int:
    """An abstract Unix socket reserves the port against concurrent tests."""
    for port in random.sample(PORT_RANGE, len(PORT_RANGE)):
        lock = socket.socket(socket.AF_UNIX)
        try:
            lock.bind(f"\0syncsim-known-issues-{port}")
            socket.create_server(("127.0.0.1", port)).close()
        except OSError:
            lock.close()
            continue
        port_locks.append(lock)
        return port
    raise SetupError(f"no free port in {PORT_RANGE}")


class Farm:
    """The directory `farm`, with `store_count` store nodes and the teams `notes` and `search`."""

    def __init__(self, store_count: int = 1) -> None:
        addresses = [f"--store-address 127.0.0.1:{allocate_port()}" for _ in range(store_count)]
        run_syncsim("farm init farm --team notes,search", *addresses)

    def get_client_config(self) -> Path:
        return Path("farm/clients/notes/client.toml")

    def start_process(self, name: str, *arguments: object) -> int:
        """Returns the process ID."""
        with open(f"{name}.log", "a") as log:
            return start_syncsim(*arguments, stdout=log, stderr=log).pid

    def start_stores(self) -> None:
        """Waits until they have started."""
        for directory in Path("farm").glob("store-*"):
            self.start_process(directory.name, "store --config", directory / "store.toml")
        run_syncsim("farm status --wait 10m", self.get_client_config())

    def start_worker(self, name: str) -> int:
        return self.start_process(
            name,
            f"worker --config farm/worker/worker.toml --jobs 1 --machine-name {name}",
            "--listen-address 127.0.0.1:0 --cache-directory",
            Path(f"{name}-cache").absolute(),
        )

    def run_command(self, *arguments: object, **options: Any) -> Result:
        return run_syncsim(*arguments, "--farm", self.get_client_config(), **options)

    def submit_campaign(self, *arguments: object) -> int:
        return int(self.run_command("campaign submit", *arguments).stdout)


def start_farm(store_count: int = 1) -> Farm:
    """Creates a farm, and waits until its store nodes have started."""
    farm = Farm(store_count)
    farm.start_stores()
    return farm
