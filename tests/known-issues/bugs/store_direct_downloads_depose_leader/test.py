"""Direct downloads of a build by 1,000 workers depose the leader.

The farm runs in a private network namespace with a link of 1 Gbit/s, whose FIFO queue holds
1,000 segments of 64 KiB. Each worker is a connection that requests one chunk repeatedly.
"""

import asyncio
import contextlib
import ctypes
import json
import os
import random
import resource
import shutil
import ssl
from pathlib import Path
from typing import Any

from support.commands import run_program, run_syncsim
from support.engines import SMALL_SCENARIO, create_stdio_project
from support.farm import start_farm
from support.outcome import SetupError, TimingError, check_symptom

# The test is also inconclusive without iproute2 or unprivileged user namespaces.
IS_INTERMITTENT = True
CLONE_NEWUSER = 0x10000000
CLONE_NEWNET = 0x40000000
GET_BUILD_CHUNK_VARIANT = 4
DOWNLOAD_SECONDS = 15

Connection = tuple[asyncio.StreamReader, asyncio.StreamWriter]


def enter_network_namespace() -> None:
    os.environ["PATH"] += ":/usr/sbin:/sbin"
    if not shutil.which("tc"):
        raise TimingError("`tc` is not on the PATH")
    user_id = os.getuid()
    try:
        if ctypes.CDLL(None, use_errno=True).unshare(CLONE_NEWUSER | CLONE_NEWNET) != 0:
            raise OSError(ctypes.get_errno(), "unshare failed")
        Path("/proc/self/uid_map").write_text(f"0 {user_id} 1")
    except OSError as error:
        raise TimingError(f"cannot create a network namespace: {error}") from error
    run_program("ip link set lo up mtu 1500")


def get_status() -> Any:
    return json.loads(run_syncsim("farm status farm --wait 10m --json").stdout)


def get_leader(status: Any) -> Any:
    return next(store for store in status["stores"] if store["id"] == status["leader"])


async def download_chunks(connection: Connection, digest: str) -> None:
    reader, writer = connection
    body = bytes([GET_BUILD_CHUNK_VARIANT, *bytes.fromhex(digest), 0])
    headers = f"content-type: application/x-postcard\r\ncontent-length: {len(body)}\r\n\r\n"
    with contextlib.suppress(OSError, asyncio.IncompleteReadError):
        while True:
            writer.write(f"POST /v1/rpc HTTP/1.1\r\nhost: store\r\n{headers}".encode() + body)
            head = (await reader.readuntil(b"\r\n\r\n")).decode()
            if " 200 " not in head:
                raise SetupError(f"get_build_chunk got the response {head!r}")
            await reader.readexactly(int(head.split("content-length:")[1].split()[0]))


async def run_downloads(stores: list[Any], digest: str, worker_count: int) -> None:
    context = ssl.create_default_context(cafile="farm/worker/ca.pem")
    context.check_hostname = False
    context.load_cert_chain("farm/worker/certificate.pem", "farm/worker/private.key")
    connections = []
    for index in range(worker_count):
        host, port = stores[index % len(stores)]["address"].split(":")
        connections.append(await asyncio.open_connection(host, port, ssl=context))
    run_program("tc qdisc add dev lo root tbf rate 1gbit burst 256kb limit 64mb")
    downloads = asyncio.gather(*(download_chunks(connection, digest) for connection in connections))
    with contextlib.suppress(TimeoutError):
        await asyncio.wait_for(downloads, DOWNLOAD_SECONDS)
    for _, writer in connections:
        writer.transport.abort()
    run_program("tc qdisc delete dev lo root")


def test_behavior(is_control: bool) -> None:
    enter_network_namespace()
    descriptor_limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (descriptor_limit, descriptor_limit))
    farm = start_farm(store_count=3)
    create_stdio_project()
    Path("engine/data/table").write_bytes(random.Random(0).randbytes(1 << 20))
    farm.submit_campaign("--engine engine --seed-count 1 --scenario", SMALL_SCENARIO)
    first_status = get_status()
    blob_path = max(Path("farm/store-1/data").glob("build-*"), key=os.path.getsize)
    digest = blob_path.name.removeprefix("build-")
    asyncio.run(run_downloads(first_status["stores"], digest, 3 if is_control else 1000))
    terms = [get_leader(status)["last_applied"]["term"] for status in (first_status, get_status())]
    check_symptom(f"the term has advanced by {terms[1] - terms[0]}", terms[0] != terms[1])
