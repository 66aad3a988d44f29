"""HTTP messages with a JSON body. Importing `http` would double the cost of each start."""

import json
import socket

from .edit_log import Json

PORT = 8080
TIMEOUT_SECONDS = 10


def send_message(stream: socket.socket, start_line: str, content: Json) -> None:
    body = json.dumps(content)
    head = f"{start_line}\r\nconnection: close\r\ncontent-length: {len(body)}"
    stream.sendall(f"{head}\r\n\r\n{body}".encode())


def receive_message(stream: socket.socket) -> Json:
    """Raises `ValueError` if the message is truncated."""
    stream.settimeout(TIMEOUT_SECONDS)
    body_size = 0
    with stream.makefile("rb") as reader:
        while line := reader.readline().strip():
            name, _, value = line.partition(b":")
            if name.lower() == b"content-length":
                body_size = int(value)
        return json.loads(reader.read(body_size))
