"""`SO_SNDBUF` and `SO_RCVBUF` have no effect, and are not `unsupported`."""

from support.probe import check_probe

# Linux accepts about 10 KiB with both options, and over 1 MiB without them.
SOURCE = """import contextlib, socket
listener, client = socket.socket(), socket.socket()
if SETS_OPTIONS:
    listener.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
    client.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 4096)
listener.bind(("127.0.0.1", 9000))
listener.listen()
client.connect(("127.0.0.1", 9000))
client.setblocking(False)
sent_bytes = 0
with contextlib.suppress(BlockingIOError):
    while sent_bytes < 65536:
        sent_bytes += client.send(bytes(1024))
result = "blocked" if sent_bytes < 65536 else "sent"
"""


def test_behavior(is_control: bool) -> None:
    source = SOURCE.replace("SETS_OPTIONS", str(not is_control))
    check_probe(source, expected="sent" if is_control else "blocked", symptom="sent")
