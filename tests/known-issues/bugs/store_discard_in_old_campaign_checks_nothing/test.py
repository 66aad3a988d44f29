"""A passing campaign from before store version 4 exits with 3 after a discard, if none of the
seeds that run again checks an edit."""

import http.client
import json
import socket
import ssl
import tarfile
import tomllib
from pathlib import Path
from typing import Any

from support.category import Category
from support.commands import run_syncsim
from support.farm import Farm
from support.outcome import SetupError, check_outcome

CATEGORY = Category.WRONG_FAILURE
MACHINE_ID = "00000000000a0d17"


# A store directory of release 0.2.0. In the only campaign of team `first`, seed 0 has passed with 7
# checked edits, and the other two have harness errors.
DATA_ARCHIVE = Path(__file__).with_name("data.tar.xz")


def read_farm_table() -> dict[str, Any]:
    table: dict[str, Any] = tomllib.loads(Path("farm/worker/worker.toml").read_text())["farm"]
    return table


def send_request(role_directory: str, request: dict[str, Any]) -> Any:
    context = ssl.create_default_context(cafile=f"{role_directory}/ca.pem")
    context.load_cert_chain(f"{role_directory}/certificate.pem", f"{role_directory}/private.key")
    [address] = read_farm_table()["store_addresses"]
    connection = http.client.HTTPConnection("node-1.store.syncsim.invalid")
    stream = socket.create_connection(address.split(":"))
    connection.sock = context.wrap_socket(stream, server_hostname=connection.host)
    connection.request("POST", "/v3/rpc", json.dumps(request), {"content-type": "application/json"})
    if (response := connection.getresponse()).status != 200:
        raise SetupError(f"the request has failed: {response.read()!r}")
    return json.load(response)["result"]["Ok"]


def send_wrong_results(campaign: int, seeds: list[str]) -> None:
    """Reports one result for each of `seeds` as the machine `other`."""
    result = {"execution_id": "1" * 16, "outcome": "pass", "trace_hash": "1" * 32}
    counts = dict.fromkeys(("client_count", "edit_count", "event_count"), 1)
    counters = ("required_edit", "checked_edit", "clock_call", "entropy_call")
    batch = {
        "campaign": campaign,
        "machine": MACHINE_ID,
        "machine_name": "other",
        "results": [{**result, **counts, "seed": seed, "checkpoints": [0] * 16} for seed in seeds],
        "attempts": [],
        "shrinks": [],
        "coverage": {
            **{f"{name}_counts": {} for name in ("fault", "sometimes", "timer")},
            **{f"{name}_count": 0 for name in counters},
        },
        "cpu_micros": 1,
    }
    worker: dict[str, object] = {
        **dict.fromkeys(("id", "machine"), MACHINE_ID),
        **dict.fromkeys(("sequence", "job_count"), 1),
        **dict.fromkeys(("idle_job_count", "prefetch_count", "wait_millis"), 0),
        **{name: [] for name in ("leases", "builds", "known_campaigns", "timings")},
        "peer_address": None,
    }
    send_request("farm/worker", {"exchange": {"batches": [batch], "worker": worker}})


def test_behavior(is_control: bool) -> None:
    farm = Farm()
    run_syncsim("farm add-team farm first")
    with tarfile.open(DATA_ARCHIVE) as archive:
        archive.extractall("farm/store-1")
    identity_path = Path("farm/store-1/data/store.json")
    identity_file = json.loads(identity_path.read_text())
    identity_file["identity"]["cluster_id"] = read_farm_table()["cluster_id"]
    identity_path.write_text(json.dumps(identity_file))
    farm.start_stores()

    page = send_request("farm/clients/first", {"list_campaigns": {"first": 0}})
    campaign = page["campaigns"]["campaigns"][0]["id"]
    send_wrong_results(campaign, [] if is_control else ["1"])
    run_syncsim("farm discard-results farm --machine other", expected=(0, 2))
    request = {"get_campaign": {"campaign": campaign, "wait_millis": 0}}
    coverage = send_request("farm/clients/first", request)["campaign"]["coverage"]
    count = coverage["checked_edit_count"]
    check_outcome(f"checked_edit_count is {count}", is_correct=count == 7, has_symptom=count == 0)
