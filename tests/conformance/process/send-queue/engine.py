"""A client that reports `SIOCOUTQ` around a request, and polls in a loop like `URLSession`."""

import fcntl
import json
import os
import select
import socket
import struct
import sys
import termios
import threading
import time

RESPONSE_DELAY_SECONDS = 20


def count_queued_bytes(connection: socket.socket) -> int:
    return int(struct.unpack("i", fcntl.ioctl(connection, termios.TIOCOUTQ, bytes(4)))[0])


def send_request() -> None:
    time.sleep(1)
    connection = socket.create_connection(("backend", 7000))
    start_time = time.monotonic()
    connection.sendall(bytes(1000))
    report = [count_queued_bytes(connection)]
    epoll = select.epoll()
    epoll.register(connection, select.EPOLLOUT)
    while not select.select([connection], [], [], 0)[0]:
        epoll.poll()
    # The response ends the delay of the poll, which has grown to seconds.
    report += [count_queued_bytes(connection), int(time.monotonic() - start_time)]
    os.write(
        3, json.dumps({"error": {"kind": json.dumps(report), "message": "done"}}).encode() + b"\n"
    )


if sys.argv[1] == "backend":
    peer = socket.create_server(("0.0.0.0", 7000)).accept()[0]
    time.sleep(RESPONSE_DELAY_SECONDS)
    peer.sendall(b"response")
    time.sleep(3600)
threading.Thread(target=send_request).start()
rows = {}
with open(3, "rb") as requests:
    for request in map(json.loads, requests):
        if request["type"] == "apply_edit":
            rows[request["arguments"]["row"]] = {"columns": request["arguments"]["columns"]}
        row = rows.get(request.get("item"))
        results = {
            "apply_edit": None,
            "read_item": row,
            "list_items": list(rows),
            "read_notebook": rows,
        }
        if request["type"] in results:
            os.write(3, json.dumps({"result": results[request["type"]]}).encode() + b"\n")
