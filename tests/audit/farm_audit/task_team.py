"""A team whose gate, replays, traces and shrinks run on the farm while faults are injected."""

import hashlib
import json
import random
import shutil
import threading
import time
from collections.abc import Callable
from dataclasses import dataclass
from functools import partial
from pathlib import Path

from .client import PROGRESS_TIMEOUT_SECONDS, Client
from .conclusions import ConclusionReader
from .history import EventLog, Probe
from .program import ALL_STATUSES, run_syncsim

TASK_TEAM = "audit-task"
KNOWN_BUG = "ack_before_sync"
# It has the oracle and the kind of the known bug.
NEW_BUG = "long_insertion_dropped"
SEED_COUNT = 30
INCOMPLETE_STATUS = 4

Observation = list[object]


@dataclass(frozen=True)
class Command:
    """`observe` takes further options, and returns what must not depend on them."""

    description: str
    observe: Callable[..., Observation]


class TaskTeam:
    """Compares each command on the farm with the same command on this machine."""

    def __init__(
        self, directory: Path, config_file: Path, client: Client, probes: EventLog[Probe], seed: int
    ) -> None:
        self._directory = directory
        self._farm_options = ("--farm", config_file)
        self._probes = probes
        self._conclusions = ConclusionReader(client, probes)
        self._random = random.Random(f"tasks {seed}")
        self._first_seed = self._random.randrange(2**63)
        self._run_campaign(KNOWN_BUG, "accepted", "--jobs", 2)
        self._run_campaign(f"{KNOWN_BUG},{NEW_BUG}", "local", "--jobs", 2)
        path = min(directory.glob("local/failures/*.json"))
        self._commands = [
            Command("the gate's status and conclusions", self._observe_gate),
            Command("replay", partial(_observe_output, "replay", path, "--json")),
            Command("trace", partial(_observe_output, "trace", path, "--json")),
            Command("shrink", partial(self._observe_shrink, path)),
        ]
        self._expected = {command: command.observe() for command in self._commands}

    def run_commands(self, stop: threading.Event) -> None:
        while not stop.is_set():
            for command in self._random.sample(self._commands, len(self._commands)):
                actual = self._observe_on_farm(command)
                description = f"{command.description} on the farm"
                self._probes.append(Probe("tasks", description, [self._expected[command]], actual))
        self._conclusions.check_all_campaigns()
        shutil.rmtree(self._directory)

    def _observe_on_farm(self, command: Command) -> Observation:
        """Interrupts the command once. It is also incomplete if it starts during an outage."""
        timeout = f"{self._random.randint(50, 2000)}ms"
        deadline = time.monotonic() + 2 * PROGRESS_TIMEOUT_SECONDS
        observation = command.observe(*self._farm_options, "--timeout", timeout)
        while observation[0] == INCOMPLETE_STATUS and time.monotonic() < deadline:
            observation = command.observe(*self._farm_options, "--timeout", "5m")
        return observation

    def _run_campaign(self, bugs: str, name: str, *options: object) -> int:
        return run_syncsim(
            *("run", "--scenario", "quick", "--engine-option", f"bug={bugs}", *options),
            *("--first-seed", self._first_seed, "--seed-count", SEED_COUNT),
            *("--output-directory", self._directory / name),
            expected_statuses=ALL_STATUSES,
        ).returncode

    def _observe_gate(self, *options: object) -> Observation:
        accepted = self._directory / "accepted"
        gate = ("--known-failures", accepted, "--baseline", accepted)
        status = self._run_campaign(f"{KNOWN_BUG},{NEW_BUG}", "gate", *gate, *options)
        if status == INCOMPLETE_STATUS:
            return [status]
        summary = json.loads((self._directory / "gate/summary.json").read_text())
        shutil.rmtree(self._directory / "gate")
        if "--farm" in options:
            self._conclusions.add_campaign(int(summary["campaign_id"]))
        counts = summary["known_failures"].items()
        return [status, {key: count for key, count in counts if key.endswith("_count")}]

    def _observe_shrink(self, path: Path, *options: object) -> Observation:
        output = self._directory / "shrunk/failure.json"
        observation = _observe_output("shrink", path, "--output", output, "--json", *options)
        output.unlink(missing_ok=True)
        return observation


def _observe_output(*arguments: object) -> Observation:
    result = run_syncsim(*arguments, expected_statuses=ALL_STATUSES)
    return [result.returncode, hashlib.sha256(result.stdout.encode()).hexdigest()]
