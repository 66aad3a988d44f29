"""Behavior of Linux's sockets that engines rely on. main.py runs these like those of probes.py."""

import fcntl
import os
import select
import socket
import struct
import threading
import time
from concurrent.futures import Future, ThreadPoolExecutor
from functools import partial
from pathlib import Path

from probes import Operation, capture_outcome, create_file, start_child

LOOPBACK = ("127.0.0.1", 0)


def create_connection() -> tuple[socket.socket, socket.socket]:
    with socket.create_server(LOOPBACK) as listener:
        return socket.create_connection(listener.getsockname()), listener.accept()[0]


def create_unix_listener(path: str) -> socket.socket:
    listener = socket.socket(socket.AF_UNIX)
    listener.bind(path)
    listener.listen()
    return listener


def is_thread_sleeping(thread_id: int) -> bool:
    """The host has no such file, and there a thread runs until it blocks before any time passes."""
    path = Path(f"/proc/self/task/{thread_id}/stat")
    return not path.exists() or path.read_text().rpartition(")")[2].split()[0] == "S"


def start_blocked_call(operation: Operation) -> Future[object]:
    """Returns once `operation` has blocked in another thread."""
    pool = ThreadPoolExecutor(1)
    thread_id = pool.submit(threading.get_native_id).result()
    outcome = pool.submit(capture_outcome, operation)
    # A thread also sleeps briefly while it waits for the interpreter's lock.
    sleep_count = 0
    while sleep_count < 10 and not outcome.done():
        time.sleep(0.02)
        sleep_count = sleep_count + 1 if outcome.running() and is_thread_sleeping(thread_id) else 0
    return outcome


def probe_close_during_read() -> object:
    client, server = create_connection()
    outcome = start_blocked_call(partial(os.read, client.fileno(), 9))
    os.dup2(os.open(os.devnull, os.O_RDONLY), client.fileno())
    is_closed = bool(select.select([server], [], [], 0.1)[0])
    server.send(b"late")
    return is_closed, outcome.result(), server.recv(1)


def probe_close_during_accept() -> object:
    listener = socket.create_server(LOOPBACK)
    address = listener.getsockname()
    client = socket.socket()
    outcome = start_blocked_call(lambda: listener.accept()[1][0])
    os.close(listener.fileno())
    return client.connect_ex(address), outcome.result()


def probe_close_during_poll() -> object:
    client, server = create_connection()
    poller = select.poll()
    poller.register(client, select.POLLIN)
    outcome = start_blocked_call(lambda: poller.poll()[0][1])
    client.close()
    is_closed = bool(select.select([server], [], [], 0.1)[0])
    has_returned = outcome.done()
    server.send(b"late")
    return is_closed, has_returned, outcome.result()


def probe_repeated_connect() -> object:
    results = []
    for is_blocking in [True, False]:
        listener, client = socket.socket(), socket.socket()
        listener.bind(LOOPBACK)
        client.setblocking(is_blocking)
        for index in range(7):
            if index == 4:
                listener.listen()
            results.append(client.connect_ex(listener.getsockname()))
            select.select([], [client], [])
    return results


def probe_keepalive_ranges() -> object:
    names = [socket.TCP_KEEPIDLE, socket.TCP_KEEPINTVL, socket.TCP_KEEPCNT]
    return [
        capture_outcome(partial(socket.socket().setsockopt, socket.IPPROTO_TCP, name, value))
        for name in names
        for value in [0, 1, 127, 128, 32_767, 32_768]
    ]


def probe_connect_after_listener_shutdown() -> object:
    # It keeps Linux from giving the port to another socket after the shutdown.
    reservation = socket.socket()
    reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
    reservation.bind(LOOPBACK)
    listener = socket.create_server(reservation.getsockname())
    listener.shutdown(socket.SHUT_RDWR)
    return socket.socket().connect_ex(reservation.getsockname())


def probe_second_shutdown() -> object:
    client, _server = create_connection()
    return [capture_outcome(partial(client.shutdown, socket.SHUT_RDWR)) for _ in range(2)]


def probe_read_of_zero_bytes() -> object:
    client, _server = create_connection()
    return os.read(client.fileno(), 0)


def probe_peek_with_waitall() -> object:
    client, server = create_connection()
    server.send(b"ab")
    outcome = start_blocked_call(partial(client.recv, 4, socket.MSG_PEEK | socket.MSG_WAITALL))
    server.send(b"cd")
    return outcome.result(), client.recv(9)


def probe_unix_socket_follows_its_file() -> object:
    listeners = [create_unix_listener("socket")]
    os.rename("socket", "renamed")
    listeners.append(create_unix_listener("socket"))
    results = []
    for path in ["renamed", "socket"]:
        socket.socket(socket.AF_UNIX).connect(path)
        results.append([bool(select.select([it], [], [], 0)[0]) for it in listeners])
    return results


def probe_peer_credentials() -> object:
    def read_peer_id(end: socket.socket) -> int:
        return int(
            struct.unpack("3i", end.getsockopt(socket.SOL_SOCKET, socket.SO_PEERCRED, 12))[0]
        )

    def connect_to_parent() -> object:
        client = socket.socket(socket.AF_UNIX)
        client.connect("socket")
        client.send(b"%d" % os.getpid())
        return read_peer_id(client) == os.getppid()

    listener = create_unix_listener("socket")
    wait_for_child = start_child(connect_to_parent)
    server = listener.accept()[0]
    return read_peer_id(server) == int(server.recv(9)), wait_for_child()


def probe_bind_in_time_wait() -> object:
    def bind_socket(address: tuple[str, int], is_reusing: bool) -> socket.socket:
        bound = socket.socket()
        bound.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, is_reusing)
        bound.bind(address)
        return bound

    def bind_after_connection(was_reusing: bool, is_reusing: bool) -> None:
        with bind_socket(LOOPBACK, was_reusing) as listener:
            listener.listen()
            address = listener.getsockname()
            with socket.create_connection(address):
                listener.accept()[0].close()
        bind_socket(address, is_reusing).close()

    flags = [False, True]
    return [
        capture_outcome(partial(bind_after_connection, old, new)) for old in flags for new in flags
    ]


def probe_bind_after_reset() -> object:
    def enable_reset(end: socket.socket) -> None:
        end.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("2i", 1, 0))

    def bind_after_connections(endings: str) -> None:
        with socket.socket() as listener:
            listener.bind(LOOPBACK)
            listener.listen()
            address = listener.getsockname()
            for ending in endings.split():
                with socket.create_connection(address) as client:
                    with listener.accept()[0] as server:
                        server.send(b"x" if ending == "unread" else b"")
                    time.sleep(0.05)
                    if ending == "send":
                        client.send(b"x")
                    elif ending == "linger":
                        enable_reset(client)
        time.sleep(0.1)
        socket.socket().bind(address)

    cases = ["send", "unread", "linger", "close", "close send", "send close"]
    return [capture_outcome(partial(bind_after_connections, endings)) for endings in cases]


def probe_close_during_flock() -> object:
    holder, waiter = create_file("lock"), create_file("lock")
    fcntl.flock(holder, fcntl.LOCK_EX)
    outcome = start_blocked_call(partial(fcntl.flock, waiter, fcntl.LOCK_EX))
    os.close(waiter)
    os.close(holder)
    lock_again = partial(fcntl.flock, create_file("lock"), fcntl.LOCK_EX | fcntl.LOCK_NB)
    return outcome.result(), capture_outcome(lock_again)


def probe_time_wait_after_shutdown() -> object:
    client, server = create_connection()
    address = server.getsockname()
    server.shutdown(socket.SHUT_WR)
    client.recv(1)
    client.close()
    server.recv(1)
    server.close()
    return capture_outcome(partial(socket.socket().bind, address))


def probe_listener_after_shutdown() -> object:
    # Linux keeps only a port that `bind` has named, so another socket chooses it.
    reservation = socket.socket()
    reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
    reservation.bind(LOOPBACK)
    address = reservation.getsockname()
    listener = socket.create_server(address)
    listener.shutdown(socket.SHUT_RDWR)
    rebind_outcome = capture_outcome(lambda: socket.create_server(address).close())
    listener.listen()
    return rebind_outcome, socket.create_connection(address).getsockname() == listener.accept()[1]


def probe_peer_name_after_reset() -> object:
    client, server = create_connection()
    server.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
    server.close()
    return capture_outcome(partial(client.recv, 1)), capture_outcome(client.getpeername)


def probe_full_unix_backlog() -> object:
    listener = create_unix_listener("socket")
    listener.listen(0)
    clients = [
        socket.socket(socket.AF_UNIX, socket.SOCK_STREAM | socket.SOCK_NONBLOCK) for _ in "ab"
    ]
    error_numbers = [client.connect_ex("socket") for client in clients]
    admitted = start_blocked_call(partial(socket.socket(socket.AF_UNIX).connect, "socket"))
    was_blocked = not admitted.done()
    listener.accept()
    admitted.result()
    refused = start_blocked_call(partial(socket.socket(socket.AF_UNIX).connect, "socket"))
    listener.close()
    return error_numbers, was_blocked, admitted.result(), refused.result()


def probe_small_socket_buffers() -> object:
    def is_blocked_early(sender: socket.socket) -> bool:
        sender.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 4096)
        sender.setblocking(False)
        outcomes = [capture_outcome(partial(sender.send, bytes(1024))) for _ in range(48)]
        return "EAGAIN" in outcomes

    listener = socket.create_server(LOOPBACK)
    listener.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
    senders = [socket.create_connection(listener.getsockname()), *socket.socketpair()]
    sizes = [listener.getsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF)]
    return sizes, [is_blocked_early(sender) for sender in senders]


def probe_transfer_through_small_socket_buffers() -> object:
    client, server = create_connection()
    client.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 1)
    server.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1)
    threading.Thread(target=client.sendall, args=[bytes(100_000)]).start()
    return len(server.makefile("rb").read(100_000))
