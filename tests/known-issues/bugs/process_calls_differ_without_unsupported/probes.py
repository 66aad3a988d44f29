"""Prints the result of each probe. Each runs in its own child, with a timeout."""

import ctypes
import errno
import os
import select
import signal
import socket
import struct
import sys
import time

PR_SET_PDEATHSIG = 1


def create_connection() -> tuple[socket.socket, socket.socket, socket.socket]:
    listener = socket.socket()
    listener.bind(("127.0.0.1", 0))
    listener.listen()
    return listener, socket.create_connection(listener.getsockname()), listener.accept()[0]


def create_unix_listener(path: str) -> socket.socket:
    listener = socket.socket(socket.AF_UNIX)
    listener.bind(path)
    listener.listen()
    return listener


def probe_bind_in_time_wait() -> object:
    listener, client, server = create_connection()
    address = listener.getsockname()
    for end in [listener, server, client]:
        end.close()
    socket.socket().bind(address)
    return None


def probe_keepalive_in_milliseconds() -> object:
    socket.socket().setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPIDLE, 60_000)
    return None


def probe_fsync_of_o_path() -> object:
    os.fsync(os.open(".", os.O_PATH))
    return None


def probe_connect_after_listener_shutdown() -> object:
    listener = create_connection()[0]
    listener.shutdown(socket.SHUT_RDWR)
    socket.socket().connect(listener.getsockname())
    return None


def probe_second_shutdown() -> object:
    _, client, _server = create_connection()
    client.shutdown(socket.SHUT_RDWR)
    client.shutdown(socket.SHUT_RDWR)
    return None


def probe_read_of_zero_bytes() -> object:
    _, client, _server = create_connection()
    return os.read(client.fileno(), 0)


def probe_peek_with_waitall() -> object:
    _, client, server = create_connection()
    server.send(b"ab")
    if not os.fork():
        time.sleep(0.5)
        os._exit(server.send(b"cd"))
    return client.recv(4, socket.MSG_PEEK | socket.MSG_WAITALL)


def probe_unix_bind_after_unlink() -> object:
    with create_unix_listener("replaced.socket"):
        os.unlink("replaced.socket")
        create_unix_listener("replaced.socket").close()
        return None


def probe_unix_connect_after_rename() -> object:
    with create_unix_listener("staged.socket"):
        os.rename("staged.socket", "final.socket")
        socket.socket(socket.AF_UNIX).connect("final.socket")
        return None


def probe_peercred_names_peer() -> object:
    listener = create_unix_listener("peer.socket")
    if not (child_id := os.fork()):
        os._exit(socket.socket(socket.AF_UNIX).connect_ex("peer.socket"))
    credentials = listener.accept()[0].getsockopt(socket.SOL_SOCKET, socket.SO_PEERCRED, 12)
    return struct.unpack("3i", credentials)[0] == child_id


def probe_pdeathsig_ends_orphan() -> object:
    reader, writer = os.pipe()
    if not os.fork():
        if not os.fork():
            ctypes.CDLL(None).prctl(PR_SET_PDEATHSIG, signal.SIGKILL)
            time.sleep(6)
        time.sleep(1)
        os._exit(0)
    os.close(writer)
    return bool(select.select([reader], [], [], 4)[0])


def probe_reopened_descriptor_has_own_offset() -> object:
    descriptor = os.open("reopened", os.O_CREAT | os.O_RDWR)
    os.write(descriptor, b"abc")
    return os.read(os.open(f"/dev/fd/{descriptor}", os.O_RDONLY), 9)


def probe_proc_has_live_process() -> object:
    return os.path.exists(f"/proc/{os.getppid()}")


for name in [name for name in dir() if name.startswith("probe_")]:
    if not os.fork():
        signal.alarm(5)
        try:
            result = globals()[name]()
        except OSError as error:
            result = errno.errorcode[error.errno or 0]
        print(f"{name}: {'success' if result is None else result}", flush=True)
        os._exit(0)
    if os.wait()[1]:
        print(f"{name}: blocks", flush=True)
if sys.argv[1:]:
    signal.pause()
