"""Observes one fault. The observation is the `kind` of an error on the driver protocol."""

import errno
import json
import mmap
import os
import select
import signal
import socket
import struct
import sys
import time
from pathlib import Path

import database
import services

DRIVER_DESCRIPTOR = 3
PORT = 7000
PAGE_COUNT = 5
CONNECTION_TIMEOUT_SECONDS = 1_000


def observe_files(_: str) -> str | None:
    """Changes each page of a file in another way. The next start returns those that survived."""
    if os.path.exists("/data/pages"):
        return Path("/data/pages").read_bytes()[:: mmap.PAGESIZE].decode()
    os.makedirs("/data", exist_ok=True)
    descriptor = os.open("/data/pages", os.O_RDWR | os.O_CREAT)
    os.write(descriptor, b"-" * PAGE_COUNT * mmap.PAGESIZE)
    os.sync()
    mapping = mmap.mmap(descriptor, 0)
    os.pwrite(descriptor, b"w", 0)
    mapping[mmap.PAGESIZE] = ord("s")
    os.pwrite(os.open("/data/pages", os.O_RDWR | os.O_DSYNC), b"D", 2 * mmap.PAGESIZE)
    mapping[3 * mmap.PAGESIZE] = ord("M")
    mapping.flush(3 * mmap.PAGESIZE, mmap.PAGESIZE)
    mapping[4 * mmap.PAGESIZE] = ord("s")
    signal.pause()
    return None


def observe_directories(_: str) -> str | None:
    """Syncs a file in each directory. The next start returns the directories that have it."""
    paths = [Path(name, "service/pid") for name in ["/data", "/dev/shm", "/run", "/tmp"]]
    if paths[0].exists():
        return " ".join(str(path.parents[1]) for path in paths if path.parent.exists())
    for path in paths:
        path.parent.mkdir()
        path.touch()
    os.sync()
    signal.pause()
    return None


def observe_failed_sync(_: str) -> str:
    """Returns the error of an `msync` at 2 s, and the stored byte after a second `msync`."""
    descriptor = os.open("/data/page", os.O_RDWR | os.O_CREAT)
    os.write(descriptor, b"-" * mmap.PAGESIZE)
    os.sync()
    mapping = mmap.mmap(descriptor, 0)
    time.sleep(2)
    mapping[0] = ord("s")
    result = "synced"
    try:
        mapping.flush()
    except OSError as error:
        result = errno.errorcode[error.errno or 0]
        mapping.flush()
    return f"{result} {os.pread(descriptor, 1, 0).decode()}"


def observe_uptime(_: str) -> str:
    return f"{time.monotonic():.0f} s"


def observe_boot(_: str) -> str | None:
    """The second start returns its uptime, and whether the ID of the boot has changed."""
    boot_id = Path("/proc/sys/kernel/random/boot_id").read_text()
    path = Path("/data/boot_id")
    if path.exists():
        return f"{observe_uptime('')}, {'same' if path.read_text() == boot_id else 'new'} boot"
    path.write_text(boot_id)
    os.sync()
    signal.pause()
    return None


def observe_routes(_: str) -> str:
    """Returns the error of a netlink request for all routes, which etcd makes at its start."""
    request = struct.pack("IHHIII", 20, 26, 0x301, 1, 0, 0)
    try:
        return str(socket.socket(socket.AF_NETLINK, socket.SOCK_RAW).send(request))
    except OSError as error:
        return str(error.strerror)


def hold_connection(_: str) -> None:
    with socket.create_server(("", PORT)) as server, server.accept()[0]:
        signal.pause()


def observe_connection(options: str) -> str:
    """Returns how and in which second the connection ends."""
    time.sleep(1)
    start = time.monotonic() - 1
    connection = socket.create_connection(("backend", PORT))
    if "keepalive" in options:
        connection.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPIDLE, 30)
    if "user_timeout" in options:
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT, 5_000)
    if "late" in options:
        time.sleep(19)
    if "disabled" in options:
        connection.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 0)
    if "write" in options:
        connection.send(b"x")
    if not select.select([connection], [], [], CONNECTION_TIMEOUT_SECONDS)[0]:
        return "open"
    try:
        result = connection.recv(1).decode() or "end of data"
    except OSError as error:
        result = errno.errorcode[error.errno or 0]
    return f"{result} at {time.monotonic() - start:.0f} s"


def map_temporary_files(_: str) -> str | None:
    """Each child exits with a mapping of an unlinked file. Together, these files have 256 MiB."""
    for _index in range(64):
        if os.fork() == 0:
            descriptor = os.open("/tmp/scratch", os.O_RDWR | os.O_CREAT)
            os.unlink("/tmp/scratch")
            os.write(descriptor, b"-" * (4 << 20))
            with mmap.mmap(descriptor, 0):
                os._exit(0)
        os.wait()
        os.sync()
    return "completed"


FUNCTIONS = {
    ("backend", "temporary_files"): map_temporary_files,
    ("backend", "files"): observe_files,
    ("backend", "directories"): observe_directories,
    ("backend", "failed_sync"): observe_failed_sync,
    ("backend", "boot"): observe_boot,
    ("backend", "backend_uptime"): observe_uptime,
    ("client", "client_uptime"): observe_uptime,
    ("backend", "mutex"): services.observe_mutex,
    ("backend", "peer_name"): services.observe_peer_name,
    ("backend", "routes"): observe_routes,
    ("backend", "connection"): hold_connection,
    ("client", "connection"): observe_connection,
    ("backend", "sqlite"): database.commit_forever,
    ("client", "sqlite"): database.check_commits,
}
role, probe, argument = sys.argv[1:]
if function := FUNCTIONS.get((role, probe)):
    verdict = {"kind": function(argument), "message": ""}
    os.write(DRIVER_DESCRIPTOR, json.dumps({"error": verdict}).encode() + b"\n")
signal.pause()
