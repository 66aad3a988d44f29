"""The command line of `scripts/audit`."""

import argparse
import gc
import itertools
import json
import re
import shutil
import signal
import sys
import tempfile
import threading
from functools import partial
from pathlib import Path

from .checks import CHECKS, OPERATIONS_CHECKS
from .client import Client
from .evidence import Evidence
from .figures import format_figures
from .history import History
from .host_workloads import build_host_engines, create_host_workloads, select_hosts
from .local_farm import LocalFarm
from .operations.recording import record_operations
from .preparation import extend_baselines, record_undisturbed_runs
from .program import REPOSITORY, AuditError
from .recording import Recorder
from .replays import replay_failures
from .resends import resend_results
from .teams import TEAMS
from .workloads import MIN_FULL_RUN_SECONDS, build_audit_engine, create_workloads

MAX_PRINTED_VIOLATION_COUNT = 5


def parse_duration(text: str) -> float:
    match = re.fullmatch(r"([1-9]\d*)([smh])", text)
    if not match:
        raise argparse.ArgumentTypeError(f"{text!r} is not a duration such as 30s, 5m or 1h")
    return int(match[1]) * {"s": 1, "m": 60, "h": 3600}[match[2]]


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description="Records a farm under load and faults, and checks the record against the "
        "promises of docs/farm/guarantees.md. SYNCSIM names the program "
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
        "files that were collected after it; with --farm too, confirmed results are resent",
    )
    add(
        "--operations",
        action="store_true",
        help="audit the procedures of docs/farm/operations.md: each runs at least once, and they "
        "repeat between faults for the duration",
    )
    add(
        "--upgrade-from",
        type=Path,
        metavar="PROGRAM",
        help="with --operations: start the farm with this released `syncsim`, and upgrade it first",
    )
    add(
        "--extra-build",
        type=Path,
        action="append",
        default=[],
        metavar="FILE",
        help="a file of `syncsim build` that the teams submit too, such as a wasm build; its "
        "engine may have bugs, but must be deterministic",
    )
    add("--keep", action="store_true", help="keep the evidence of a passing local run")
    arguments = parser.parse_args()
    if arguments.worker_history and not (arguments.farm or arguments.check):
        parser.error("--worker-history requires --farm or --check")
    if arguments.upgrade_from and not arguments.operations:
        parser.error("--upgrade-from requires --operations")
    if arguments.operations and arguments.farm:
        parser.error("--operations starts its own farm, so it excludes --farm")
    if arguments.operations and arguments.extra_build:
        parser.error("--operations has its own workloads, so it excludes --extra-build")
    return arguments


def get_store_count(seed: int) -> int:
    return 3 if seed % 2 else 5


def record_resends(
    evidence: Evidence, history: History, farm_directory: Path, worker_history: list[Path] | None
) -> None:
    def create_client(team: str, identity: Path | None = None) -> Client:
        config_file = farm_directory / "clients" / team / "client.toml"
        return evidence.create_auxiliary_client(config_file, threading.Event(), identity)

    worker = create_client(TEAMS[0], farm_directory / "worker")
    paths = evidence.list_worker_histories(worker_history)
    for probe in resend_results(history, paths, worker, create_client):
        evidence.probes.append(probe)
        history.probes.append(probe)


def record_evidence(arguments: argparse.Namespace, evidence: Evidence) -> None:
    directory = evidence.directory
    build_audit_engine(directory / "engine.build")
    workloads = create_workloads(arguments.seed, arguments.duration, directory / "engine.build")
    hosts = select_hosts(arguments.seed, arguments.duration)
    build_host_engines(hosts, directory)
    workloads |= create_host_workloads(
        hosts, arguments.extra_build, workloads["correct"].seeds, arguments.duration, directory
    )
    record_baselines = partial(record_undisturbed_runs, workloads, evidence, arguments.duration)
    # Beside a short load, they would take most of its CPU time.
    background_tasks = [record_baselines] if arguments.duration >= MIN_FULL_RUN_SECONDS else []
    if not background_tasks:
        record_baselines()
    store_count = get_store_count(arguments.seed)
    farm = None if arguments.farm else LocalFarm(directory / "farm", store_count)
    farm_directory = farm.directory if farm else arguments.farm
    recorder = Recorder(evidence, farm_directory, arguments.seed)
    try:
        recorder.record_history(workloads, arguments.duration, farm, background_tasks)
        print("the load has ended", flush=True)
        if not recorder.errors:
            # No late result may arrive during a resend.
            if farm:
                for name in farm.workers:
                    farm.kill_node(name)
            history = evidence.load_history(arguments.worker_history)
            extend_baselines(workloads, history, directory)
            for replay in replay_failures(history, farm_directory, directory):
                evidence.replays.append(replay)
            if history.exchanges:
                record_resends(evidence, history, farm_directory, arguments.worker_history)
        if farm:
            farm.verify_processes()
    except AuditError as error:
        recorder.errors.append(str(error))
    finally:
        if farm:
            farm.kill_all_nodes()
    evidence.errors_file.write_text(json.dumps(recorder.errors))


def check_evidence(arguments: argparse.Namespace, evidence: Evidence) -> bool:
    """Prints the figures and the result of each check, and returns whether all passed."""
    errors = json.loads(evidence.errors_file.read_text())
    # The history has millions of objects and no cycles, so collections only cost time.
    gc.disable()
    history = evidence.load_history(arguments.worker_history)
    if arguments.check and arguments.farm and history.exchanges:
        record_resends(evidence, history, arguments.farm, arguments.worker_history)
    print("\n".join(format_figures(history)))
    results = {"every node kept running and the farm made progress": errors}
    checks = OPERATIONS_CHECKS if evidence.operator_directory.exists() else CHECKS
    for promise, check in checks.items():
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
            if arguments.operations:
                seed, program = arguments.seed, arguments.upgrade_from
                record_operations(
                    Evidence(directory),
                    seed,
                    get_store_count(seed),
                    arguments.duration,
                    program and program.absolute(),
                )
            else:
                record_evidence(arguments, Evidence(directory))
        if not check_evidence(arguments, Evidence(directory)):
            return 1
    except (AuditError, OSError, KeyboardInterrupt) as error:
        print(f"error: {str(error) or 'interrupted'}", file=sys.stderr)
        return 2
    if not (arguments.keep or arguments.check or arguments.farm):
        shutil.rmtree(directory)
    return 0
