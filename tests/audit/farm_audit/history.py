"""The recorded history: its event types, and the JSON Lines files that hold them.

All times are Unix microseconds, as in the workers' history files.
"""

import json
import threading
import time
from collections.abc import Iterator
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any, Generic, NamedTuple, TypeVar

Json = Any


def get_time_micros() -> int:
    return time.time_ns() // 1000


@dataclass
class Call:
    """One request to one store node. `status` is `ok`, `no_reply` or the protocol's error."""

    team: str
    node: int
    method: str
    arguments: Json
    start: int
    end: int
    status: str
    log_id: list[int] | None
    answer: Json

    def __str__(self) -> str:
        return f"{self.method} {self.arguments} of {self.team} at node {self.node} ({self.start})"


@dataclass
class Fault:
    """An interval throughout which a fault was in effect.

    `minority_nodes` had no round trip to a majority of voting nodes during it.
    """

    kind: str
    targets: list[str]
    start: int
    end: int
    minority_nodes: list[int]
    is_total_outage: bool


@dataclass
class Replay:
    """One `syncsim replay`. `saved` and `replayed` are [oracle, trace hash].

    `kinds` has the failure kind of the seed's whole plan and that of this replay. Only a shrunk
    plan has a `step_count`.
    """

    campaign: int
    seed: int
    plan: str
    exit_status: int
    saved: list[str]
    replayed: list[str]
    kinds: list[str] = field(default_factory=list)
    step_count: int = 0


@dataclass
class Probe:
    """A request or command whose outcome the documentation fixes. `topic` selects its check."""

    topic: str
    description: str
    expected: list[Json]
    actual: Json
    details: str = ""


@dataclass
class Trace:
    """What one `syncsim trace` showed. The dictionaries map a notebook to distinct values.

    `states` and `expected_states` hold hashes of the content, which only the audit's engine logs.
    """

    workload: str
    seed: int
    behavior: str | None
    verdict: str
    trace_hash: str
    edit_count: int
    unacknowledged_edits: list[int]
    unread_authors: list[int]
    digests: dict[str, list[str]]
    states: dict[str, list[str]]
    expected_states: dict[str, list[str]]


@dataclass
class Judgment:
    """What the lenient and the strict bound of `concurrent_model` found in one trace."""

    workload: str
    seed: int
    verdict: str
    certain_violations: list[str]
    possible_violations: list[str]
    concurrent_pair_count: int
    optional_edit_count: int


@dataclass
class Export:
    """An output directory and the exit status of the command that wrote it.

    `summary` is None if there is none. `verdicts` has [seed, verdict, trace hash] entries.
    `is_interrupted` means that the audit canceled the campaign or set a timeout.
    """

    command: str
    workload: str
    first_seed: int
    seed_count: int
    is_interrupted: bool
    exit_status: int
    summary: Json
    verdicts: list[Json]
    failure_seeds: list[int]
    harness_error_seeds: list[int]


@dataclass
class Revocation:
    """From `time` on, `nodes` must refuse the certificate in the directory named `identity`."""

    identity: str
    nodes: list[int]
    time: int


@dataclass
class Restore:
    """The intervals in which a backup was made, and in which the stopped farm was restored."""

    backup_start: int
    backup_end: int
    start: int
    end: int


class Result(NamedTuple):
    """`outcome` is in the format of a verdict."""

    campaign: int
    seed: int
    execution_id: str
    outcome: str
    trace_hash: str


@dataclass
class Exchange:
    """A worker's request. `end` and `log_id` are None unless the request was confirmed."""

    worker: str
    start: int
    end: int | None
    log_id: list[int] | None
    results: list[Result]


Event = TypeVar("Event", Call, Fault, Replay, Probe, Trace, Judgment, Export, Revocation, Restore)


class EventLog(Generic[Event]):
    """An append-only file of events, which each iteration streams from the start."""

    def __init__(self, path: Path, event_type: type[Event]) -> None:
        self._path = path
        self._event_type: type[Event] = event_type
        self._lock = threading.Lock()
        path.touch()

    def append(self, event: Event) -> None:
        line = json.dumps(vars(event), separators=(",", ":"))
        with self._lock, self._path.open("a") as file:
            file.write(line + "\n")

    def __iter__(self) -> Iterator[Event]:
        with self._path.open() as file:
            for line in file:
                yield self._event_type(**json.loads(line))


@dataclass
class History:
    """The input of every check.

    `baseline` maps a workload and a seed to the verdict and trace hash of an undisturbed run.
    `exchanges` is None without the workers' history files. `is_local` means that the audit ran
    the farm itself, so that all times come from one clock. `credential_calls` are the requests
    with certificates that are revoked at some time, and `expiry_calls` those about campaigns that
    the retention policy selects.
    """

    calls: list[Call]
    faults: list[Fault]
    replays: list[Replay]
    exchanges: list[Exchange] | None
    baseline: dict[str, dict[int, tuple[str, str]]]
    is_local: bool
    probes: list[Probe] = field(default_factory=list)
    traces: list[Trace] = field(default_factory=list)
    judgments: list[Judgment] = field(default_factory=list)
    exports: list[Export] = field(default_factory=list)
    credential_calls: list[Call] = field(default_factory=list)
    expiry_calls: list[Call] = field(default_factory=list)
    revocations: list[Revocation] = field(default_factory=list)
    restores: list[Restore] = field(default_factory=list)

    def select_answered_calls(self, *methods: str) -> Iterator[Call]:
        return (call for call in self.calls if call.status == "ok" and call.method in methods)

    def get_submissions(self) -> dict[int, Call]:
        """Maps each accepted campaign's ID to the first submission that returned it."""
        submissions: dict[int, Call] = {}
        for call in self.select_answered_calls("submit_campaign"):
            submissions.setdefault(call.answer["id"], call)
        return submissions

    def get_workloads(self) -> dict[int, str]:
        return {key: call.arguments["workload"] for key, call in self.get_submissions().items()}

    def get_first_request_times(self, method: str) -> dict[int, int]:
        """Maps a campaign ID to the start of its first `method` request, answered or not."""
        times: dict[int, int] = {}
        for call in self.calls:
            if call.method == method:
                times.setdefault(call.arguments["campaign"], call.start)
        return times


def parse_log_id(log_id: Json) -> list[int] | None:
    return None if log_id is None else [log_id["term"], log_id["index"]]
