"""Loopback TCP proxies through which the audit partitions the network."""

import contextlib
import socket
import threading
import time
from collections.abc import Iterable

Link = tuple[str, str]


class Network:
    """Forwards bytes between named nodes, except over blocked (sender, receiver) links.

    A blocked link holds its bytes, as TCP does when packets are lost. They arrive late when the
    link is healed, unless the connection is reset then.
    """

    def __init__(self) -> None:
        self._condition = threading.Condition()
        self._blocked_links: set[Link] = set()
        self._reset_count = 0
        # The limit of each direction of each connection.
        self.max_bytes_per_second: int | None = None
        # Maps an address to the one that new connections to it reach instead.
        self.redirections: dict[tuple[str, int], tuple[str, int]] = {}

    def add_proxy(self, source: str, destination: str, address: tuple[str, int]) -> str:
        """Returns the address at which `source` reaches `destination`, which is at `address`."""
        listener = socket.create_server(("127.0.0.1", 0))
        arguments = (listener, (source, destination), address)
        threading.Thread(target=self._accept_connections, args=arguments, daemon=True).start()
        return f"127.0.0.1:{listener.getsockname()[1]}"

    def set_blocked_links(self, links: Iterable[Link], resets_connections: bool = False) -> None:
        with self._condition:
            self._blocked_links = set(links)
            self._reset_count += resets_connections
            self._condition.notify_all()

    def _accept_connections(
        self, listener: socket.socket, link: Link, address: tuple[str, int]
    ) -> None:
        while True:
            client = listener.accept()[0]
            arguments = (client, link, self.redirections.get(address, address))
            threading.Thread(target=self._serve_connection, args=arguments, daemon=True).start()

    def _serve_connection(
        self, client: socket.socket, link: Link, address: tuple[str, int]
    ) -> None:
        with contextlib.suppress(OSError), client, socket.create_connection(address) as server:
            for stream in (client, server):
                stream.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            arguments = (server, client, (link[1], link[0]))
            replies = threading.Thread(target=self._forward_bytes, args=arguments, daemon=True)
            replies.start()
            self._forward_bytes(client, server, link)
            replies.join()

    def _forward_bytes(self, sender: socket.socket, receiver: socket.socket, link: Link) -> None:
        with contextlib.suppress(OSError):
            while True:
                data = sender.recv(1 << 16)
                if not self._wait_for_link(link) or not data:
                    break
                if rate := self.max_bytes_per_second:
                    time.sleep(len(data) / rate)
                receiver.sendall(data)
        for stream in (sender, receiver):
            with contextlib.suppress(OSError):
                stream.shutdown(socket.SHUT_RDWR)

    def _wait_for_link(self, link: Link) -> bool:
        """Returns False if the connection was reset while `link` was blocked."""
        with self._condition:
            reset_count = self._reset_count
            self._condition.wait_for(lambda: link not in self._blocked_links)
            return reset_count == self._reset_count
