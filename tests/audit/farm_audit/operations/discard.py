"""Reports wrong results as a faulty machine, and discards them, on a farm of one store node."""

import json
import shutil
import threading
from collections.abc import Iterator
from pathlib import Path

from ..evidence import Evidence
from ..history import Json, Probe
from ..local_farm import STORE_PORT
from ..program import ALL_STATUSES, probe_status, run_syncsim
from ..request_probes import DENIED, IDLE_WORKER
from ..workloads import Workload
from .lost_campaigns import SEED_COUNT
from .single_node_probes import TEAM, SingleNodeFarm

TOPIC = "discards"
FAULTY_HOST = "faulty"
FAULTY_MACHINE = f"{FAULTY_HOST}/first-boot"
LATER_BOOT = {"machine": "00000000000a0d18", "machine_name": f"{FAULTY_HOST}/later-boot"}
HARNESS_ERROR_STATUS = 3


def probe_discard(evidence: Evidence, workloads: dict[str, Workload]) -> None:
    farm = SingleNodeFarm(evidence.directory / "discard", STORE_PORT + 3)
    farm.record_probes(evidence, _run_probes(evidence, farm, workloads["correct"]))


def probe_dependent_results(evidence: Evidence, workloads: dict[str, Workload]) -> None:
    farm = SingleNodeFarm(evidence.directory / "dependent-results", STORE_PORT + 7)
    farm.record_probes(evidence, _discard_gate_worker(evidence, farm, workloads["buggy"]))


def _read_lines(path: Path) -> list[Json]:
    return [json.loads(line) for line in path.read_text().splitlines()]


def _create_wrong_batch(history_file: Path) -> Json:
    """Returns a worker's first result with another trace hash, as one of the faulty machine."""
    batch = _read_lines(history_file)[0]["batches"][0]
    result = batch["results"][0] | {"execution_id": "1" * 16, "trace_hash": "1" * 32}
    machine = {"machine": IDLE_WORKER["machine"], "machine_name": FAULTY_MACHINE}
    return batch | machine | {"results": [result]}


def _run_probes(evidence: Evidence, farm: SingleNodeFarm, passing: Workload) -> Iterator[Probe]:
    output = farm.directory.parent / "output"
    options = ("--farm", farm.get_client_config(TEAM), "--output-directory", output)
    seeds = ("--first-seed", passing.seeds.start, "--seed-count", 3)
    run = ("run", *passing.options, *seeds, *options, "--timeout", "10m")
    yield probe_status(TOPIC, "an undisturbed run", [0], *run)
    verdicts = _read_lines(output / "verdicts.jsonl")
    campaign = json.loads((output / "summary.json").read_text())["campaign_id"]
    export = ("campaign", "export", campaign, *options)

    identity = farm.directory / farm.workers[0]
    config_file = farm.get_json_config(TEAM)
    worker = evidence.create_auxiliary_client(config_file, threading.Event(), identity)
    batch = _create_wrong_batch(identity.with_suffix(".history.jsonl"))
    exchange = {"batches": [batch], "worker": IDLE_WORKER}
    worker.fetch_answer("exchange", exchange)
    yield probe_status(TOPIC, "an export after a wrong result", [HARNESS_ERROR_STATUS], *export)
    errors = _read_lines(output / "harness_errors.jsonl")
    machines = [error["machines"]["results"] for error in errors]
    expected_machines = [[[farm.workers[0]], [FAULTY_MACHINE]]]
    yield Probe(TOPIC, "the machines of a mismatch", [expected_machines], machines)

    request = {"idempotency_key": "audit", "machine": FAULTY_MACHINE}
    for client in (worker, farm.create_client(evidence)):
        status, _ = client.call_leader("discard_results", request)
        yield Probe(TOPIC, f"a discard by {client.team}", DENIED, status)
    farm.run_operation("discard-results", "--machine", FAULTY_HOST)
    farm.kill_all_nodes()
    farm.start_nodes()
    worker.fetch_answer("exchange", exchange | {"batches": [batch, batch | LATER_BOOT]})
    yield probe_status(TOPIC, "an export after a discard, a restart and a resend", [0], *export)
    yield Probe(TOPIC, "the verdicts", [verdicts], _read_lines(output / "verdicts.jsonl"))
    discarded = [
        (line["seed"], line["is_changed"], line["revisions"][-1]["discarded"]["results"])
        for line in _read_lines(output / "revisions.jsonl")
    ]
    expected = [(batch["results"][0]["seed"], True, batch["results"])]
    yield Probe(TOPIC, "the discarded results", [expected], discarded)


def _observe_run(output: Path, *arguments: object) -> Json:
    status = run_syncsim(*arguments, expected_statuses=ALL_STATUSES).returncode
    summary = json.loads((output / "summary.json").read_text())
    # Under load, a seed can report its coverage twice.
    coverage = [
        sorted(summary["coverage"]["fault_counts"]),
        summary["coverage"]["checked_edit_count"] > 0,
    ]
    figures = [coverage, summary["shrunk_count"], summary["known_failures"]]
    return [status, figures, _read_lines(output / "verdicts.jsonl")]


def _discard_gate_worker(
    evidence: Evidence, farm: SingleNodeFarm, failing: Workload
) -> Iterator[Probe]:
    """Discards a shrink mismatch, and then the worker of all seeds and of the gate's tasks."""
    output, known = farm.directory.parent / "failing", farm.directory.parent / "known"
    options = ("--farm", farm.get_client_config(TEAM), "--output-directory", output)
    seeds = ("--first-seed", failing.seeds.start, "--seed-count", SEED_COUNT)
    run = ("run", *failing.options, *seeds, *options, "--timeout", "10m")
    yield probe_status(TOPIC, "an undisturbed failing run", [1], *run)
    failure_file = min(output.glob("failures/*.json"))
    known.mkdir()
    shutil.copy(failure_file, known)
    gate = (*run, "--known-failures", known)
    expected = _observe_run(output, *gate)

    campaign = json.loads((output / "summary.json").read_text())["campaign_id"]
    identity = farm.directory / farm.workers[0]
    worker = evidence.create_auxiliary_client(
        farm.get_json_config(TEAM), threading.Event(), identity
    )
    mismatch = {
        "seed": json.loads(failure_file.read_text())["seed"],
        "execution_id": "1" * 16,
        "result": {"nondeterminism": {"message": "two executions differed"}},
    }
    batch = _create_wrong_batch(identity.with_suffix(".history.jsonl"))
    batch |= {"campaign": int(campaign), "results": [], "shrinks": [mismatch]}
    worker.fetch_answer("exchange", {"batches": [batch], "worker": IDLE_WORKER})
    arguments = {"campaign": int(campaign), "wait_millis": 0}
    counts = farm.create_client(evidence).fetch_answer("get_campaign", arguments)["overview"][
        "counts"
    ]
    yield Probe(TOPIC, "harness errors after a shrink mismatch", [1], counts["harness_error_count"])

    farm.kill_node(farm.workers[0])
    for machine in (FAULTY_MACHINE, farm.workers[0]):
        farm.run_operation("discard-results", "--machine", machine)
    farm.start_node(farm.workers[1])
    yield Probe(
        TOPIC, "a gate after the discard of its worker", [expected], _observe_run(output, *gate)
    )
    machines = {
        name for line in _read_lines(output / "machines.jsonl") for name in line["machines"]
    }
    yield Probe(TOPIC, "the machines after that discard", [[farm.workers[1]]], sorted(machines))
