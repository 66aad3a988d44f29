"""Damages a build on each store node in turn, each time after all nodes have recovered."""

import random
import shutil
import threading
from collections.abc import Iterator

from .disk import corrupt_file
from .evidence import Evidence
from .history import Probe
from .local_farm import STORE_PORT, LocalFarm
from .program import run_syncsim


def probe_build_repair(evidence: Evidence) -> Iterator[Probe]:
    """Uses a farm of its own, because a lost build would stall the load."""
    farm = LocalFarm(evidence.directory / "build-repair", 3, STORE_PORT + 2)
    config_file = farm.directory / "clients/default/client.toml"
    client = evidence.create_auxiliary_client(config_file, threading.Event())
    try:
        for name in farm.stores:
            farm.start_node(name)
        result = run_syncsim("campaign", "submit", "--farm", config_file, "--retry-timeout", "5m")
        arguments = {"campaign": int(result.stdout), "wait_millis": 0}
        _, campaign = client.call_leader("get_campaign", arguments)
        build = campaign["spec"]["build"]
        _, manifest = client.call_leader("get_build", {"build": build})
        farm.wait_for_recovery(client)
        for name in farm.stores:
            farm.kill_node(name)
            for path in farm.get_disk(name).directory.glob("build-*"):
                corrupt_file(path, random.Random(0), kinds=["flip"])
            farm.start_node(name)
            farm.wait_for_recovery(client)
        lost_chunks = [
            index
            for index in range(len(manifest["chunk_digests"]))
            if all(
                client.call_node(node, "get_build_chunk", {"build": build, "index": index}, 15)[0]
                != "ok"
                for node in client.nodes
            )
        ]
    finally:
        farm.kill_all_nodes()
    yield Probe("builds", "chunks that no node has after the damage", [[]], lost_chunks)
    if not lost_chunks:
        shutil.rmtree(farm.directory)
