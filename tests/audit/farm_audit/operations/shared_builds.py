"""Probes what two teams, or two commands, with one build do to each other, on one store node."""

import json
import threading
from collections.abc import Iterator

from ..evidence import Evidence
from ..history import Json, Probe
from ..local_farm import STORE_PORT
from ..program import COMMAND_TIMEOUT_SECONDS, probe_status, run_syncsim, start_syncsim
from ..teams import upload_build
from ..workloads import Workload
from .lost_campaigns import SEED_COUNT
from .single_node_probes import TEAM, SingleNodeFarm

TOPIC = "shared builds"
OTHER_TEAM = "audit-other"


def probe_shared_builds(evidence: Evidence, workloads: dict[str, Workload]) -> None:
    farm = SingleNodeFarm(evidence.directory / "shared-builds", STORE_PORT + 4)
    farm.record_probes(evidence, _run_probes(evidence, farm, workloads["buggy"]))


def _run_probes(evidence: Evidence, farm: SingleNodeFarm, failing: Workload) -> Iterator[Probe]:
    output = farm.directory.parent / "output"
    own_farm = ("--farm", farm.get_client_config(TEAM))
    seeds = ("--first-seed", failing.seeds.start, "--seed-count", SEED_COUNT)
    run = ("run", *failing.options, *seeds, "--max-shrink-count", 0, "--timeout", "10m")
    yield probe_status(TOPIC, "a failing run", [1], *run, *own_farm, "--output-directory", output)
    campaign = int(json.loads((output / "summary.json").read_text())["campaign_id"])
    client = farm.create_client(evidence)
    arguments = {"campaign": campaign, "wait_millis": 0}
    status = client.fetch_answer("get_campaign", arguments)
    yield from _probe_other_team(evidence, farm, failing, status["spec"])
    description = "the revision after another team's submission without `protocol_version`"
    revision = client.fetch_answer("get_campaign", arguments)["overview"]["revision"]
    yield Probe(TOPIC, description, [0], revision)

    failure_file = min(output.glob("failures/*.json"))
    with start_syncsim("replay", failure_file, *own_farm, "--timeout", "10m") as replay:
        try:
            client.fetch_answer("delete_campaign", {"campaign": campaign})
            farm.start_node(farm.workers[1])
            errors = replay.communicate(timeout=COMMAND_TIMEOUT_SECONDS)[1]
        finally:
            replay.kill()
    description = "a replay during the deletion of its build's campaign"
    yield Probe(TOPIC, description, [1], replay.returncode, errors[-300:])


def _probe_other_team(
    evidence: Evidence, farm: SingleNodeFarm, failing: Workload, spec: Json
) -> Iterator[Probe]:
    """Ends without a worker."""
    farm.add_team(OTHER_TEAM)
    config_file = farm.get_client_config(OTHER_TEAM)
    client = evidence.create_auxiliary_client(farm.get_json_config(OTHER_TEAM), threading.Event())
    upload_build(failing, config_file, client)
    old_spec = {key: value for key, value in spec.items() if key != "protocol_version"}
    submission = {"idempotency_key": "audit", "spec": old_spec}
    campaign = client.fetch_answer("submit_campaign", submission)["overview"]["id"]
    wait = ("campaign", "wait", campaign, "--farm", config_file, "--timeout", "10m")
    yield probe_status(TOPIC, "a campaign without `protocol_version`", [1], *wait)

    # Without a worker, this campaign of another build stays in the queue.
    farm.kill_node(farm.workers[0])
    run_syncsim(
        "campaign",
        "submit",
        "--scenario",
        "quick",
        "--seed-count",
        1,
        "--farm",
        farm.get_client_config(TEAM),
    )
    texts = [run_syncsim("farm", "status", config_file, "--wait", "5m").stdout]
    texts += [path.read_text() for path in config_file.parent.iterdir()]
    is_named = any(TEAM in text for text in texts)
    yield Probe(TOPIC, "the status or a file of a team names another team", [False], is_named)
