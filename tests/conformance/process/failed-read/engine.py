"""A correct engine for a contract without crashes. Its reads need a file, and can fail."""

import contextlib
import json
import os
import socket
import sys
import threading
import time

rows: dict[str, object] = {}


def send_report(key: str, value: object) -> None:
    os.write(3, json.dumps({key: value}).encode() + b"\n")


def exchange_rows(connection: socket.socket) -> None:
    connection.sendall(json.dumps(rows).encode() + b"\n")
    rows.update(json.loads(connection.makefile("rb").readline()))


def sync_forever() -> None:
    while True:
        with socket.create_connection(("backend", 7000)) as server:
            exchange_rows(server)
        time.sleep(30)


def read_settings() -> None:
    if not os.path.exists("/data/settings"):
        with contextlib.suppress(OSError):
            os.close(os.open("/data/settings", os.O_CREAT))
        return
    with open("/data/settings", "rb") as file:
        file.read()


if sys.argv[1] == "server":
    listener = socket.create_server(("0.0.0.0", 7000))
    while True:
        with listener.accept()[0] as connection:
            exchange_rows(connection)

threading.Timer(1, sync_forever).start()
for request in map(json.loads, os.fdopen(3, "rb")):
    if request["type"] == "apply_edit":
        rows[str(request["arguments"]["row"])] = {"columns": request["arguments"]["columns"]}
        send_report("result", None)
    elif request["type"] in ("list_items", "read_item", "read_notebook"):
        try:
            read_settings()
        except OSError as error:
            send_report("error", {"kind": "failed read", "message": str(error)})
            continue
        results = {
            "list_items": list(map(int, rows)),
            "read_item": rows.get(str(request.get("item"))),
        }
        send_report("result", results.get(request["type"], rows))
