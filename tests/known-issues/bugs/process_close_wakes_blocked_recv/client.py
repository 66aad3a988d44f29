"""A client with blocking sockets and two threads, and its driver."""

import contextlib
import json
import os
import socket
import sys
import threading
import time
from typing import Any

from journal import Journal

WATCHDOG_CALL, HOST = sys.argv[1:3]
PORT, IDLE_TIMEOUT, DRIVER_DESCRIPTOR = map(int, sys.argv[3:])

Change = dict[str, Any]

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


def read_rows(notebook: int) -> dict[int, Any]:
    rows: dict[int, Any] = {}
    for change in [*log, *outbox.values()]:
        arguments = change["arguments"]
        if change["notebook"] != notebook:
            continue
        if change["kind"] == "insert_row":
            rows[arguments["row"]] = {"columns": dict(arguments["columns"])}
        elif change["kind"] == "delete_row":
            rows.pop(arguments["row"], None)
        elif arguments["row"] in rows:
            rows[arguments["row"]]["columns"][arguments["column"]] = arguments["value"]
    return rows


def sync_until_disconnected(server: socket.socket) -> None:
    global connection, has_received
    server.settimeout(None)
    with lock:
        connection, has_received = server, True
        for value in [len(log), *outbox.values()]:
            send_line(value)
    buffer = b""
    while data := server.recv(1 << 16):
        has_received = True
        *lines, buffer = (buffer + data).split(b"\n")
        for line in lines:
            change = {**json.loads(line), "is_confirmed": True}
            with lock:
                journal.append([change])
                log.append(change)
                if outbox.pop(change["edit"], None):
                    report("acknowledge_edit", {"edit": change["edit"], "level": "backend"})


def sync_forever() -> None:
    while True:
        with contextlib.suppress(OSError), socket.create_connection((HOST, PORT), 30) as server:
            sync_until_disconnected(server)
        time.sleep(IDLE_TIMEOUT / 2)


def watch_connection() -> None:
    """Ends a silent connection. The defect: on Linux, `close` does not interrupt `recv`."""
    global has_received
    while True:
        time.sleep(IDLE_TIMEOUT)
        with lock, contextlib.suppress(OSError):
            was_silent, has_received = not has_received, False
            if connection and was_silent and WATCHDOG_CALL == "close":
                connection.close()
            elif connection and was_silent and WATCHDOG_CALL == "shutdown":
                connection.shutdown(socket.SHUT_RDWR)


has_received = False
threading.Thread(target=watch_connection).start()
threading.Thread(target=sync_forever).start()
with open(DRIVER_DESCRIPTOR, "rb") as requests:
    for request in map(json.loads, requests):
        with lock:
            if request["type"] == "apply_edit":
                edit = outbox[request["edit"]] = {**request, "is_confirmed": False}
                journal.append([edit])
                report("acknowledge_edit", {"edit": edit["edit"], "level": "local"})
                report("result", None)
                send_line(edit)
            elif request["type"] == "list_items":
                report("result", list(read_rows(request["notebook"])))
            elif request["type"] == "read_item":
                report("result", read_rows(request["notebook"]).get(request["item"]))
            elif request["type"] == "read_notebook":
                report("result", read_rows(request["notebook"]))
