"""The directory that holds everything a run records."""

import threading
from pathlib import Path

from .client import Client
from .history import (
    Call,
    EventLog,
    Export,
    Fault,
    History,
    Judgment,
    Probe,
    Replay,
    Restore,
    Revocation,
    Trace,
)
from .worker_history import read_exchanges
from .workloads import read_baselines


class Evidence:
    """`auxiliary_calls` has the requests of probes, which the other checks must not see."""

    def __init__(self, directory: Path) -> None:
        self.directory = directory
        self.calls = EventLog(directory / "calls.jsonl", Call)
        self.auxiliary_calls = EventLog(directory / "auxiliary_calls.jsonl", Call)
        self.faults = EventLog(directory / "faults.jsonl", Fault)
        self.replays = EventLog(directory / "replays.jsonl", Replay)
        self.probes = EventLog(directory / "probes.jsonl", Probe)
        self.traces = EventLog(directory / "traces.jsonl", Trace)
        self.judgments = EventLog(directory / "judgments.jsonl", Judgment)
        self.exports = EventLog(directory / "exports.jsonl", Export)
        self.credential_calls = EventLog(directory / "credential_calls.jsonl", Call)
        self.expiry_calls = EventLog(directory / "expiry_calls.jsonl", Call)
        self.revocations = EventLog(directory / "revocations.jsonl", Revocation)
        self.restores = EventLog(directory / "restores.jsonl", Restore)
        # Only an audit of the operations has this directory.
        self.operator_directory = directory / "operator"
        self.errors_file = directory / "errors.json"

    def create_auxiliary_client(
        self, config_file: Path, abort: threading.Event, identity: Path | None = None
    ) -> Client:
        return Client(config_file, self.auxiliary_calls, abort, identity)

    def list_worker_histories(self, worker_history: list[Path] | None) -> list[Path]:
        paths = sorted(self.directory.glob("farm/*.history.jsonl"))
        for path in worker_history or []:
            paths += sorted(path.rglob("*.jsonl")) if path.is_dir() else [path]
        # A fetched directory may hold this evidence too.
        return [path for path in paths if path.parent.resolve() != self.directory.resolve()]

    def load_history(self, worker_history: list[Path] | None) -> History:
        is_local = (self.directory / "farm").exists()
        paths = self.list_worker_histories(worker_history)
        return History(
            calls=list(self.calls),
            faults=list(self.faults),
            replays=list(self.replays),
            exchanges=read_exchanges(paths) if is_local or worker_history else None,
            baseline=read_baselines(self.directory),
            is_local=is_local,
            probes=list(self.probes),
            traces=list(self.traces),
            judgments=list(self.judgments),
            exports=list(self.exports),
            credential_calls=list(self.credential_calls),
            expiry_calls=list(self.expiry_calls),
            revocations=list(self.revocations),
            restores=list(self.restores),
        )
