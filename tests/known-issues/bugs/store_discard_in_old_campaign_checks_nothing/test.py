"""A passing campaign from before store version 4 exits with 3 after a discard, if none of the
seeds that run again checks an edit."""

import http.client
import json
import os
import signal
import socket
import ssl
import time
import tomllib
from pathlib import Path

from support.category import Category
from support.commands import run_syncsim
from support.farm import Farm
from support.outcome import SetupError
from support.releases import select_programs

CATEGORY = Category.WRONG_FAILURE
MACHINE_ID = "00000000000a0d17"


def send_wrong_result(campaign: int) -> None:
    """Reports another trace hash for seed 0, which checks no edit, as the machine `faulty`."""
    result = {"seed": "0", "execution_id": "1" * 16, "outcome": "pass", "trace_hash": "1" * 32}
    counts = dict.fromkeys(("client_count", "edit_count", "event_count"), 1)
    counters = ("required_edit", "checked_edit", "clock_call", "entropy_call")
    batch = {
        "campaign": campaign,
        "machine": MACHINE_ID,
        "machine_name": "faulty",
        "results": [{**result, **counts, "checkpoints": [0] * 16}],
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
    context = ssl.create_default_context(cafile="farm/worker/ca.pem")
    context.load_cert_chain("farm/worker/certificate.pem", "farm/worker/private.key")
    [address] = tomllib.loads(Path("farm/worker/worker.toml").read_text())["farm"][
        "store_addresses"
    ]
    connection = http.client.HTTPConnection("node-1.store.syncsim.invalid")
    stream = socket.create_connection(address.split(":"))
    connection.sock = context.wrap_socket(stream, server_hostname=connection.host)
    body = json.dumps({"exchange": {"batches": [batch], "worker": worker}})
    connection.request("POST", "/v3/rpc", body, {"content-type": "application/json"})
    if (response := connection.getresponse()).status != 200:
        raise SetupError(f"the exchange has failed: {response.read()!r}")


def test_behavior(is_control: bool) -> None:
    with select_programs(is_released=not is_control):
        farm = Farm()
        store = farm.start_process("initial-store", "store --config farm/store-1/store.toml")
        farm.start_worker("healthy")
        campaign = farm.submit_campaign("--seed-count 20 --scenario quick")
        farm.run_command("campaign wait --timeout 5m", campaign)
    send_wrong_result(campaign)
    os.kill(store, signal.SIGKILL)
    os.waitpid(store, 0)
    farm.start_stores()
    while not is_control and "protocol version 5" not in Path("store-1.log").read_text():
        time.sleep(0.1)
    run_syncsim("farm discard-results farm --machine faulty")
    result = farm.run_command("campaign wait --timeout 5m", campaign, expected=(0, 3))
    result.expect_status(0, symptom="checked nothing")
