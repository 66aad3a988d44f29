"""A client with blocking sockets and two threads, and its driver.

Its model is `rows`, or with the argument `rich_text` that of ../rich-text/rich_text.py.
"""

import contextlib
import importlib
import json
import os
import socket
import sys
import threading
import time
from typing import Any

from journal import Journal

DRIVER_DESCRIPTOR = 3

Change = dict[str, Any]

model = importlib.import_module(sys.argv[1]) if sys.argv[1:] else None
lock = threading.Lock()
journal = Journal()
log: list[Change] = [entry for entry in journal.entries if entry["is_confirmed"]]
confirmed_edits = {change["edit"] for change in log}
outbox: dict[int, Change] = {
    entry["edit"]: entry for entry in journal.entries if entry["edit"] not in confirmed_edits
}
connection: socket.socket | None = None


def report(key: str, value: object) -> None:
    os.write(DRIVER_DESCRIPTOR, json.dumps({key: value}).encode() + b"\n")


def send_line(value: object) -> None:
    if connection is not None:
        with contextlib.suppress(OSError):
            connection.sendall(json.dumps(value).encode() + b"\n")


def read_items(notebook: int) -> dict[int, Any]:
    changes = [change for change in [*log, *outbox.values()] if change["notebook"] == notebook]
    if model:
        return dict(model.read_items(changes))
    rows: dict[int, Any] = {}
    for change in changes:
        arguments = change["arguments"]
        if change["kind"] == "insert_row":
            rows[arguments["row"]] = {"columns": dict(arguments["columns"])}
        elif change["kind"] == "delete_row":
            rows.pop(arguments["row"], None)
        elif arguments["row"] in rows:
            rows[arguments["row"]]["columns"][arguments["column"]] = arguments["value"]
    return rows


def sync_until_disconnected(server: socket.socket) -> None:
    global connection
    server.settimeout(None)
    server.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
    server.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPIDLE, 30)
    server.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPINTVL, 5)
    server.setsockopt(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT, 75_000)
    with lock:
        connection = server
        for value in [len(log), *outbox.values()]:
            send_line(value)
    for line in server.makefile("rb"):
        if not line.endswith(b"\n"):
            return
        change = {**json.loads(line), "is_confirmed": True}
        with lock:
            journal.append([change])
            log.append(change)
            if outbox.pop(change["edit"], None):
                report("acknowledge_edit", {"edit": change["edit"], "level": "backend"})


def sync_forever() -> None:
    while True:
        with (
            contextlib.suppress(OSError),
            socket.create_connection(("backend", 7000), 30) as server,
        ):
            sync_until_disconnected(server)
        time.sleep(30)


threading.Thread(target=sync_forever).start()
with open(DRIVER_DESCRIPTOR, "rb") as requests:
    for request in map(json.loads, requests):
        with lock:
            if request["type"] == "apply_edit":
                if model:
                    items = read_items(request["notebook"])
                    request["operation"] = model.create_operation(request, items)
                edit = outbox[request["edit"]] = {**request, "is_confirmed": False}
                journal.append([edit])
                report("acknowledge_edit", {"edit": edit["edit"], "level": "local"})
                report("result", None)
                send_line(edit)
            elif request["type"] == "list_items":
                report("result", list(read_items(request["notebook"])))
            elif request["type"] == "read_item":
                report("result", read_items(request["notebook"]).get(request["item"]))
            elif request["type"] == "read_notebook":
                report("result", read_items(request["notebook"]))
