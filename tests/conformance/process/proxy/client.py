"""An HTTP client behind a proxy, which polls with all of its rows, and its driver."""

import contextlib
import http.client
import json
import os
import sys
import threading
import time
from typing import Any

DRIVER_DESCRIPTOR = 3
POLL_INTERVAL_SECONDS = 20

notebooks: dict[int, dict[str, Any]] = {}


def report(key: str, value: object) -> None:
    os.write(DRIVER_DESCRIPTOR, json.dumps({key: value}).encode() + b"\n")


def count_event(name: str) -> None:
    report("assert_sometimes", {"name": name, "condition": True})


def request_rows(method: str, path: str, body: str | None) -> dict[str, Any]:
    with contextlib.closing(http.client.HTTPConnection("backend", timeout=10)) as connection:
        connection.request(method, path, body)
        response = connection.getresponse()
        if response.getheader("Age") is not None:
            count_event("cached")
        if response.getheader("Content-Type") == "text/html":
            count_event(f"status {response.status}")
            return {}
        return dict(json.loads(response.read()))


def sync_forever() -> None:
    while True:
        time.sleep(POLL_INTERVAL_SECONDS)
        report("report_sync_status", {"status": "syncing"})
        for notebook, rows in notebooks.items():
            with contextlib.suppress(OSError):
                request_rows("POST", f"/{notebook}/push", json.dumps(rows))
                rows.update(request_rows("GET", f"/{notebook}/rows", None))
        if sys.argv[1] != "stays_syncing":
            report("report_sync_status", {"status": "synced"})


with open(DRIVER_DESCRIPTOR, "rb") as requests:
    start = json.loads(next(requests))
    notebooks.update({notebook: {} for notebook in start["notebooks"]})
    if any(client == start["client"] for client, _ in start.get("read_only_members", [])):
        count_event("read-only")
    threading.Thread(target=sync_forever).start()
    for request in map(json.loads, requests):
        items = notebooks[request["notebook"]]
        if request["type"] == "apply_edit":
            items[str(request["arguments"]["row"])] = {"columns": request["arguments"]["columns"]}
            report("result", None)
        elif request["type"] == "list_items":
            report("result", [int(item) for item in items])
        elif request["type"] == "read_item":
            report("result", items.get(str(request["item"])))
        elif request["type"] == "read_notebook":
            report("result", items)
