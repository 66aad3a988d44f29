"""A wiped or replaced store node behind a 10 Mbit/s link never recovers."""

import shutil
import time

from support.commands import start_syncsim
from support.engines import create_large_project
from support.farm import start_farm
from support.outcome import check_outcome, wait_until
from support.proxy import Link, add_proxy

IS_INTERMITTENT = True
BUILD_BYTES = 24 << 20


def test_behavior(is_control: bool) -> None:
    farm = start_farm(3)
    # The control has the same size and link, but only one large blob.
    create_large_project(1 if is_control else 8, BUILD_BYTES)
    farm.submit_campaign("--engine engine --scenario quick --seed-count 1")
    time.sleep(3)
    node_id = farm.find_leader() % 3 + 1
    farm.kill_process(f"store-{node_id}")
    shutil.rmtree(f"farm/store-{node_id}/data")
    link = Link(bytes_per_second=1_250_000)
    for peer_id in farm.ports.keys() - {node_id}:
        add_proxy(f"farm/store-{node_id}/store.toml", farm.ports[peer_id], Link(), link)
    farm.start_store(node_id)
    process = start_syncsim("farm status --wait 10m", farm.get_client_config())
    wait_until(
        lambda: process.poll() is not None or link.total_bytes > 4 * BUILD_BYTES, "the recovery"
    )
    check_outcome(
        f"the node has received {link.total_bytes >> 20} MiB for a build of 24 MiB",
        is_correct=process.returncode == 0,
        has_symptom=link.total_bytes > 4 * BUILD_BYTES,
    )
