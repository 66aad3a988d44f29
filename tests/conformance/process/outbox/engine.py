"""A correct engine whose client reports an edit's outcome before it changes its outbox."""

import contextlib
import json
import os
import socket
import sys
import threading
import time
from typing import Any

Entry = dict[str, Any]

journal = os.open("/data/journal", os.O_RDWR | os.O_CREAT | os.O_APPEND)
os.fsync(os.open("/data", os.O_RDONLY))
entries: list[Entry] = []
valid_length = 0
with contextlib.suppress(ValueError), open("/data/journal", "rb") as lines:
    for line in lines:
        entries.append(json.loads(line[:-1]))
        valid_length += len(line)
os.ftruncate(journal, valid_length)
os.fsync(journal)


def encode_line(value: object) -> bytes:
    return json.dumps(value).encode() + b"\n"


def append_entry(entry: Entry) -> None:
    os.write(journal, encode_line(entry))
    os.fsync(journal)
    entries.append(entry)


def send_report(key: str, value: object) -> None:
    os.write(3, encode_line({key: value}))


def list_edits(*states: str) -> list[Entry]:
    latest_entries = {entry["edit"]: entry for entry in entries}
    return [entry for entry in latest_entries.values() if entry["state"] in states]


def run_server() -> None:
    listener = socket.create_server(("0.0.0.0", 7000))
    while True:
        with contextlib.suppress(OSError, ValueError), listener.accept()[0] as connection:
            connection.settimeout(5)
            refused = []
            for edit in json.loads(connection.makefile("rb").readline()):
                if edit["edit"] % 3 == 0:
                    refused.append({**edit, "state": "rejected"})
                elif all(entry["edit"] != edit["edit"] for entry in entries):
                    append_entry({**edit, "state": "confirmed"})
            connection.sendall(encode_line(entries + refused))


def sync_forever(lock: threading.Lock) -> None:
    while True:
        with (
            contextlib.suppress(OSError, ValueError),
            socket.create_connection(("backend", 7000), 10) as server,
        ):
            server.sendall(encode_line(list_edits("pending")))
            for entry in json.loads(server.makefile("rb").readline()):
                with lock:
                    if any(edit["edit"] == entry["edit"] for edit in list_edits("pending")):
                        # After a crash before the write, the edit is sent and reported again.
                        if entry["state"] == "rejected":
                            send_report("reject_edit", {"edit": entry["edit"]})
                        else:
                            send_report(
                                "acknowledge_edit", {"edit": entry["edit"], "level": "backend"}
                            )
                    if entry not in entries:
                        append_entry(entry)
        time.sleep(20)


def run_client() -> None:
    lock = threading.Lock()
    threading.Thread(target=sync_forever, args=[lock]).start()
    for request in map(json.loads, os.fdopen(3, "rb")):
        with lock:
            rows = {
                edit["arguments"]["row"]: {"columns": edit["arguments"]["columns"]}
                for edit in list_edits("pending", "confirmed")
                if edit["notebook"] == request.get("notebook")
            }
            if request["type"] == "apply_edit":
                append_entry({**request, "state": "pending"})
                send_report("acknowledge_edit", {"edit": request["edit"], "level": "local"})
                send_report("result", None)
            elif request["type"] == "list_items":
                send_report("result", list(rows))
            elif request["type"] == "read_item":
                send_report("result", rows.get(request["item"]))
            elif request["type"] == "read_notebook":
                send_report("result", rows)


if sys.argv[1] == "server":
    run_server()
else:
    run_client()
