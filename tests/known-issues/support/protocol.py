"""Sends requests of the farm protocol to the only store node of the directory `farm`."""

import http.client
import json
import socket
import ssl
import tomllib
from pathlib import Path
from typing import Any

from support.outcome import SetupError

MACHINE_ID = "00000000000a0d17"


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


def send_wrong_results(campaign: int, seeds: list[str], has_shared_code: bool = False) -> None:
    """Reports a pass with an invented trace hash for each of `seeds`, as the machine `other`."""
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
        "has_shared_code": has_shared_code,
    }
    worker: dict[str, object] = {
        **dict.fromkeys(("id", "machine"), MACHINE_ID),
        **dict.fromkeys(("sequence", "job_count"), 1),
        **dict.fromkeys(("idle_job_count", "prefetch_count", "wait_millis"), 0),
        **{name: [] for name in ("leases", "builds", "known_campaigns", "timings")},
        "peer_address": None,
    }
    send_request("farm/worker", {"exchange": {"batches": [batch], "worker": worker}})
