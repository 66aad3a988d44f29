"""Reports wrong results as a faulty machine, and discards them, on a farm of one store node."""

import json
import threading
from collections.abc import Iterator
from pathlib import Path

from ..evidence import Evidence
from ..history import Json, Probe
from ..local_farm import STORE_PORT
from ..program import probe_status
from ..request_probes import DENIED, IDLE_WORKER
from ..workloads import Workload
from .single_node_probes import TEAM, SingleNodeFarm

TOPIC = "discards"
FAULTY_MACHINE = "faulty"
HARNESS_ERROR_STATUS = 3


def probe_discard(evidence: Evidence, workloads: dict[str, Workload]) -> None:
    farm = SingleNodeFarm(evidence.directory / "discard", STORE_PORT + 3)
    try:
        farm.start_nodes()
        for probe in _run_probes(evidence, farm, workloads["correct"]):
            evidence.probes.append(probe)
    finally:
        farm.kill_all_nodes()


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
    farm.run_operation("discard-results", "--machine", FAULTY_MACHINE)
    farm.kill_all_nodes()
    farm.start_nodes()
    worker.fetch_answer("exchange", exchange)
    yield probe_status(TOPIC, "an export after a discard, a restart and a resend", [0], *export)
    yield Probe(TOPIC, "the verdicts", [verdicts], _read_lines(output / "verdicts.jsonl"))
    discarded = [
        (line["seed"], line["is_changed"], line["revisions"][-1]["discarded"]["results"])
        for line in _read_lines(output / "revisions.jsonl")
    ]
    expected = [(batch["results"][0]["seed"], True, batch["results"])]
    yield Probe(TOPIC, "the discarded results", [expected], discarded)
