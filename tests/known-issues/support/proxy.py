"""A TCP proxy on loopback that adds latency or limits the bandwidth, and loses nothing."""

import contextlib
import queue
import socket
import threading
import time
from collections.abc import Callable
from pathlib import Path

from support.files import replace_text


class Link:
    """One direction of a network link. All of its connections share `bytes_per_second`."""

    def __init__(self, bytes_per_second: float = float("inf"), latency_seconds: float = 0) -> None:
        self.bytes_per_second = bytes_per_second
        self.latency_seconds = latency_seconds
        self.total_bytes = 0
        self.idle_time = 0.0
        self.lock = threading.Lock()

    def wait_for_transmission(self, size_bytes: int) -> None:
        with self.lock:
            self.total_bytes += size_bytes
            self.idle_time = max(self.idle_time, time.monotonic() - 0.1)
            self.idle_time += size_bytes / self.bytes_per_second
            delay = self.idle_time - time.monotonic()
        time.sleep(max(0, delay))


def start_thread(function: Callable[..., None], *arguments: object) -> None:
    threading.Thread(target=function, args=arguments, daemon=True).start()


def forward_data(source: socket.socket, destination: socket.socket, link: Link) -> None:
    segments: queue.Queue[tuple[float, bytes]] = queue.Queue()

    def send_segments() -> None:
        with contextlib.suppress(OSError):
            while (segment := segments.get())[1]:
                time.sleep(max(0, segment[0] - time.monotonic()))
                destination.sendall(segment[1])
        for connection in (source, destination):
            with contextlib.suppress(OSError):
                connection.shutdown(socket.SHUT_RDWR)

    start_thread(send_segments)
    with contextlib.suppress(OSError):
        while data := source.recv(16 << 10):
            link.wait_for_transmission(len(data))
            segments.put((time.monotonic() + link.latency_seconds, data))
    segments.put((0, b""))


def create_socket() -> socket.socket:
    """Ethernet's segment size and a small receive buffer keep the kernel's queues short."""
    connection = socket.socket()
    connection.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 64 << 10)
    connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG, 1448)
    connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    return connection


def add_proxy(config_path: Path | str, port: int, request_link: Link, response_link: Link) -> None:
    """Makes the process that reads `config_path` reach `port` through the two links."""
    listener = create_socket()
    listener.bind(("127.0.0.1", 0))
    listener.listen()

    def accept_connections() -> None:
        while True:
            client = listener.accept()[0]
            server = create_socket()
            if server.connect_ex(("127.0.0.1", port)):
                client.close()
                server.close()
                continue
            start_thread(forward_data, client, server, request_link)
            start_thread(forward_data, server, client, response_link)

    start_thread(accept_connections)
    replace_text(config_path, f':{port}"', f':{listener.getsockname()[1]}"')
