"""The faults after which a store node may stop by itself, as in docs/farm/operations.md."""

import random
import time
from collections.abc import Callable

from .client import PROGRESS_TIMEOUT_SECONDS, Client
from .history import EventLog, Probe
from .local_farm import LocalFarm

CORRUPTION_MESSAGES = ["the stored data is corrupt"]
# A file size limit gives EFBIG, not ENOSPC, so either message is right.
FULL_DISK_MESSAGES = ["the disk is full", "disk I/O failed"]
REPLACEMENT_MESSAGES = ["another process has started as store node"]

PickNodes = Callable[[], list[str]]


class StoppingFaults:
    """`hold_fault` takes the affected nodes and those of them that cannot vote, and waits."""

    def __init__(
        self,
        farm: LocalFarm,
        client: Client,
        probes: EventLog[Probe],
        generator: random.Random,
        hold_fault: Callable[[list[str], list[str]], None],
    ) -> None:
        self._farm = farm
        self._client = client
        self._probes = probes
        self._random = generator
        self._hold_fault = hold_fault

    def corrupt_disks(self, pick_nodes: PickNodes, is_running: bool) -> None:
        names = pick_nodes()
        for name in names:
            self._farm.get_process(name).may_exit = is_running
            if not is_running:
                self._farm.kill_node(name)
            self._farm.get_disk(name).corrupt_files(self._random)
        self._hold_fault(names, [] if is_running else names)
        for name in names if is_running else []:
            self._stop_node(name, CORRUPTION_MESSAGES)
        for name in names:
            self._start_corrupt_node(name)

    def fill_disks(self, pick_nodes: PickNodes, loses_other_disks: bool) -> None:
        """With `loses_other_disks`, a write that was confirmed despite a full disk is lost."""
        names = pick_nodes()
        for name in names:
            self._farm.get_process(name).may_exit = True
            self._farm.get_process(name).forbid_file_writes()
        self._hold_fault(names, [])
        others = [name for name in self._farm.stores if loses_other_disks and name not in names]
        for name in others:
            self._farm.kill_node(name)
            self._farm.get_disk(name).lose_files(self._random)
        for name in names:
            self._stop_node(name, FULL_DISK_MESSAGES)
        for name in names + others:
            self._farm.start_node(name)

    def replace_running_node(self, pick_nodes: PickNodes) -> None:
        """Clients and open connections still reach the old process, which may be paused first."""
        name = pick_nodes()[0]
        process = self._farm.get_process(name)
        process.may_exit = True
        is_paused = self._random.random() < 0.5
        if is_paused:
            process.pause_threads()
        self._farm.start_successor(name)
        self._hold_fault([name], [])
        if is_paused:
            process.resume_threads()
            self._hold_fault([name], [])
        self._stop_node(name, REPLACEMENT_MESSAGES)
        self._farm.adopt_successor(name)

    def _stop_node(self, name: str, expected_messages: list[str]) -> None:
        """Kills the node. If it had stopped by itself, records its message."""
        process = self._farm.get_process(name)
        status = process.get_exit_status()
        self._farm.kill_node(name)
        if status is not None:
            output = process.get_last_output()
            message = next((text for text in expected_messages if text in output), None)
            details = f"status {status}: {output[-500:]}"
            self._probes.append(
                Probe("stops", f"{name} stops", expected_messages, message, details)
            )

    def _start_corrupt_node(self, name: str) -> None:
        """The node may join, if no live data is damaged. If it stops, its disk is emptied."""
        self._farm.start_node(name)
        process = self._farm.get_process(name)
        process.may_exit = True
        node = self._farm.stores.index(name) + 1
        deadline = time.monotonic() + PROGRESS_TIMEOUT_SECONDS
        while process.get_exit_status() is None and time.monotonic() < deadline:
            status, answer = self._client.call_node(node, "get_node_status", None)
            if status == "ok" and answer["role"] in ("leader", "follower"):
                break
            time.sleep(0.1)
        if process.get_exit_status() is None:
            process.may_exit = False
            return
        self._stop_node(name, CORRUPTION_MESSAGES)
        self._farm.get_disk(name).wipe_files()
        self._farm.start_node(name)
