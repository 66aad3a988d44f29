"""A farm on loopback. Its processes end with the test."""

import json
import random
import socket
import subprocess
from collections.abc import Collection
from pathlib import Path
from typing import Any

from support.commands import (
    INCOMPLETE_STATUS,
    VERDICT_STATUSES,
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
    """The directory `farm`, with the teams `notes` and `search`."""

    def __init__(self, store_count: int = 1, **options: Any) -> None:
        self.ports = {node_id: allocate_port() for node_id in range(1, store_count + 1)}
        self.processes: dict[str, subprocess.Popen[str]] = {}
        addresses = ",".join(f"127.0.0.1:{port}" for port in self.ports.values())
        run_syncsim("farm init farm --team notes,search --store-address", addresses, **options)

    def get_client_config(self, team: str = "notes") -> Path:
        return Path(f"farm/clients/{team}/client.toml")

    def start_process(self, name: str, *arguments: object, **options: Any) -> None:
        with open(f"{name}.log", "a") as log:
            self.processes[name] = start_syncsim(*arguments, stdout=log, stderr=log, **options)

    def start_store(self, node_id: int, **options: Any) -> None:
        name = f"store-{node_id}"
        self.start_process(name, f"store --config farm/{name}/store.toml", **options)

    def wait_for_stores(self) -> None:
        run_syncsim("farm status --wait 10m", self.get_client_config())

    def start_worker(
        self, name: str, job_count: int = 1, machine_name: str = "", **options: Any
    ) -> None:
        self.start_process(
            name,
            f"worker --config farm/worker/worker.toml --jobs {job_count}",
            f"--machine-name {machine_name or name} --listen-address 127.0.0.1:0 --cache-directory",
            Path(f"{name}-cache").absolute(),
            **options,
        )

    def run_command(self, *arguments: object, team: str = "notes", **options: Any) -> Result:
        return run_syncsim(*arguments, "--farm", self.get_client_config(team), **options)

    def submit_campaign(self, *arguments: object, **options: Any) -> int:
        return int(self.run_command("campaign submit", *arguments, **options).stdout)

    def wait_for_campaign(
        self, campaign_id: int, expected: Collection[int] = VERDICT_STATUSES, **options: Any
    ) -> Result:
        command = f"campaign wait {campaign_id} --timeout 10m"
        return self.run_command(command, expected=expected, **options)

    def poll_campaign(self, campaign_id: int, timeout_seconds: int, **options: Any) -> Result:
        """Waits at most `timeout_seconds` for a campaign that may never end."""
        command = f"campaign wait {campaign_id} --timeout {timeout_seconds}s"
        return self.run_command(command, expected=(*VERDICT_STATUSES, INCOMPLETE_STATUS), **options)

    def get_counts(self, campaign_id: int) -> dict[str, int]:
        command = f"campaign status {campaign_id} --json"
        result = self.run_command(command, expected=(*VERDICT_STATUSES, INCOMPLETE_STATUS))
        status = json.loads(result.stdout)
        counts: dict[str, int] = status.get("overview", status).get("counts", status)
        return counts


def start_farm(store_count: int = 1, **options: Any) -> Farm:
    """Creates a farm, and starts its store nodes with the `subprocess.Popen` options `options`."""
    farm = Farm(store_count)
    for node_id in farm.ports:
        farm.start_store(node_id, **options)
    farm.wait_for_stores()
    return farm
