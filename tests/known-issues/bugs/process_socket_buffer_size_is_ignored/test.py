"""In the process host, `SO_SNDBUF` and `SO_RCVBUF` have no effect between two nodes."""

from support.category import Category
from support.probe import IDLE_SOURCE, check_probe

CATEGORY = Category.OTHER
# Linux accepts about 10 KiB with both options.
RECEIVER_SOURCE = """import socket
receiver = socket.socket()
receiver.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
receiver.connect(("HOST", 9000))
"""
LISTENER_SOURCE = """import contextlib, socket
listener = socket.create_server(("0.0.0.0", 9000))
"""
SENDER_SOURCE = """sender = listener.accept()[0]
sender.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 4096)
sender.setblocking(False)
sent_bytes = 0
with contextlib.suppress(BlockingIOError):
    while sent_bytes < 65536:
        sent_bytes += sender.send(bytes(1024))
result = "blocked" if sent_bytes < 65536 else "sent"
"""


def test_behavior(is_control: bool) -> None:
    local_source = RECEIVER_SOURCE.replace("HOST", "127.0.0.1") if is_control else ""
    remote_source = "" if is_control else RECEIVER_SOURCE.replace("HOST", "backend")
    check_probe(
        LISTENER_SOURCE + local_source + SENDER_SOURCE,
        expected="blocked",
        symptom="sent",
        client_source=remote_source + IDLE_SOURCE,
    )
