"""The command line of `scripts/audit`."""

import argparse
import itertools
import json
import re
import shutil
import signal
import sys
import tempfile
from pathlib import Path

from .checks import CHECKS
from .figures import format_figures
from .history import Call, EventLog, Fault, History, Replay, read_exchanges
from .local_farm import LocalFarm
from .program import REPOSITORY, AuditError
from .recording import Recorder
from .replays import replay_failures
from .workloads import create_workloads, read_baselines, run_baseline

MAX_PRINTED_VIOLATION_COUNT = 5


def parse_duration(text: str) -> float:
    match = re.fullmatch(r"([1-9]\d*)([smh])", text)
    if not match:
        raise argparse.ArgumentTypeError(f"{text!r} is not a duration such as 30s, 5m or 1h")
    return int(match[1]) * {"s": 1, "m": 60, "h": 3600}[match[2]]


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description="Records a farm under load and faults, and checks the record against the "
        "promises of docs/guarantees.md. SYNCSIM names the program "
        "(default: target/release/syncsim).",
        epilog="Exit status: 0 if every promise held, 1 if not, 2 if the audit could not run.",
    )
    add = parser.add_argument
    add("--duration", type=parse_duration, default="30s", help="of the load (default: 30s)")
    add("--seed", type=int, default=1, help="an odd seed uses 3 store nodes, an even one 5")
    add(
        "--farm",
        type=Path,
        metavar="DIRECTORY",
        help="the `farm init` directory of a running farm, to which the audit adds its teams; "
        "it then starts no node and injects no fault",
    )
    add(
        "--worker-history",
        type=Path,
        nargs="+",
        metavar="PATH",
        help="with --farm: the history files of all workers, or directories of *.jsonl files",
    )
    add(
        "--check",
        type=Path,
        metavar="DIRECTORY",
        help="check the kept evidence of an earlier run, for example with --worker-history "
        "files that were collected after it",
    )
    add("--keep", action="store_true", help="keep the evidence of a passing local run")
    arguments = parser.parse_args()
    if arguments.worker_history and not (arguments.farm or arguments.check):
        parser.error("--worker-history requires --farm or --check")
    return arguments


def record_evidence(arguments: argparse.Namespace, directory: Path) -> None:
    workloads = create_workloads(arguments.seed, arguments.duration)
    for workload in workloads.values():
        run_baseline(workload, directory)
    store_count = 3 if arguments.seed % 2 else 5
    farm = None if arguments.farm else LocalFarm(directory / "farm", store_count)
    farm_directory = farm.directory if farm else arguments.farm
    recorder = Recorder(directory, farm_directory, arguments.seed)
    try:
        print(f"running the load for {arguments.duration} s", flush=True)
        recorder.record_history(workloads, arguments.duration, farm)
        if not recorder.errors:
            replays = EventLog(directory / "replays.jsonl", Replay)
            history = History(recorder.calls, [], [], None, {}, is_local=False)
            for replay in replay_failures(history, farm_directory, directory):
                replays.append(replay)
        if farm:
            farm.verify_processes()
    except AuditError as error:
        recorder.errors.append(str(error))
    finally:
        if farm:
            farm.kill_all_nodes()
    (directory / "errors.json").write_text(json.dumps(recorder.errors))


def load_history(directory: Path, worker_history: list[Path] | None) -> History:
    is_local = (directory / "farm").exists()
    paths = sorted(directory.glob("farm/*.history.jsonl"))
    for path in worker_history or []:
        paths += sorted(path.rglob("*.jsonl")) if path.is_dir() else [path]
    return History(
        calls=EventLog(directory / "calls.jsonl", Call),
        faults=list(EventLog(directory / "faults.jsonl", Fault)),
        replays=list(EventLog(directory / "replays.jsonl", Replay)),
        exchanges=read_exchanges(paths) if is_local or worker_history else None,
        baseline=read_baselines(directory),
        is_local=is_local,
    )


def check_evidence(directory: Path, worker_history: list[Path] | None) -> bool:
    """Prints the figures and the result of each check, and returns whether all passed."""
    errors = json.loads((directory / "errors.json").read_text())
    history = load_history(directory, worker_history)
    print("\n".join(format_figures(history)))
    results = {"every node kept running and the farm made progress": errors}
    for promise, check in CHECKS.items():
        results[promise] = list(itertools.islice(check(history), MAX_PRINTED_VIOLATION_COUNT))
    for promise, violations in results.items():
        print(f"{'VIOLATED' if violations else 'ok':8} {promise}")
        for violation in violations:
            print(f"           {violation}")
    return not any(results.values())


def main() -> int:
    arguments = parse_arguments()
    for number in (signal.SIGTERM, signal.SIGHUP):
        signal.signal(number, signal.default_int_handler)
    try:
        directory = arguments.check
        if not directory:
            parent = REPOSITORY / "target/audit"
            parent.mkdir(parents=True, exist_ok=True)
            directory = Path(tempfile.mkdtemp(prefix=f"seed-{arguments.seed}-", dir=parent))
            print(f"evidence directory: {directory}", flush=True)
            record_evidence(arguments, directory)
        if not check_evidence(directory, arguments.worker_history):
            return 1
    except (AuditError, OSError, KeyboardInterrupt) as error:
        print(f"error: {str(error) or 'interrupted'}", file=sys.stderr)
        return 2
    if not (arguments.keep or arguments.check or arguments.farm):
        shutil.rmtree(directory)
    return 0
