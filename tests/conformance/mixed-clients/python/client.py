"""A client of ../../process/node/server.mjs that stores nothing, and its driver."""

import http.client
import json
import os
import sys
import threading
import time
from typing import Any

DRIVER_DESCRIPTOR = 3

Change = dict[str, Any]

changed = threading.Condition()
log: list[Change] = []
own_changes: list[Change] = []
queries: dict[int, Any] = {}


def report(key: str, value: object) -> None:
    os.write(DRIVER_DESCRIPTOR, json.dumps({key: value}).encode() + b"\n")


def post_until_answered(path: str, body: object, timeout_seconds: float) -> Any:
    while True:
        connection = http.client.HTTPConnection("backend", 8080, timeout=timeout_seconds)
        try:
            connection.request("POST", path, json.dumps(body), {"content-type": "application/json"})
            response = connection.getresponse()
            if response.status == http.client.OK:
                return json.load(response)
        except (OSError, ValueError, http.client.HTTPException):
            pass
        finally:
            connection.close()
        time.sleep(30)


def read_rows(notebook: int) -> dict[int, Any]:
    confirmed_edits = {change["edit"] for change in log}
    unconfirmed = [change for change in own_changes if change["edit"] not in confirmed_edits]
    rows: dict[int, Any] = {}
    for change in [*log, *unconfirmed]:
        arguments = change["arguments"]
        if change["notebook"] != notebook:
            continue
        if change["kind"] == "insert_row":
            rows[arguments["row"]] = {"columns": dict(arguments["columns"])}
        elif change["kind"] == "delete_row":
            rows.pop(arguments["row"], None)
        elif arguments["row"] in rows and "column" in arguments:
            rows[arguments["row"]]["columns"][arguments["column"]] = arguments["value"]
    query = queries.get(notebook)
    if query is None:
        return rows
    prefixes = tuple(query["prefixes"])
    return {
        row_id: row
        for row_id, row in rows.items()
        if row["columns"][query["field"]].startswith(prefixes)
    }


def push_forever() -> None:
    pushed_count = 0
    while True:
        with changed:
            while len(own_changes) == pushed_count:
                changed.wait()
            changes = own_changes[pushed_count:]
        is_dropping = sys.argv[1] == "dropped_update"
        uploads = [
            change for change in changes if not is_dropping or change["kind"] != "update_row"
        ]
        post_until_answered("/push", uploads, 30)
        pushed_count += len(changes)
        with changed:
            for change in changes:
                report("acknowledge_edit", {"edit": change["edit"], "level": "backend"})


def pull_forever() -> None:
    while True:
        changes = post_until_answered("/pull", len(log), 270)
        with changed:
            log.extend(changes)


for function in [push_forever, pull_forever]:
    threading.Thread(target=function).start()
with open(DRIVER_DESCRIPTOR, "rb") as requests:
    for request in map(json.loads, requests):
        with changed:
            if request["type"] == "apply_edit":
                own_changes.append(request)
                changed.notify()
                report("result", None)
            elif request["type"] == "start_client":
                for notebook, query in request.get("queries", {}).items():
                    queries[int(notebook)] = query
            elif request["type"] == "query_changed" and sys.argv[1] != "ignored_query_change":
                queries[request["notebook"]] = request["query"]
            elif request["type"] == "app_state_changed":
                print(request["is_background"], request["remaining_micros"], flush=True)
            elif request["type"] == "list_items":
                report("result", list(read_rows(request["notebook"])))
            elif request["type"] == "read_item":
                report("result", read_rows(request["notebook"]).get(request["item"]))
            elif request["type"] == "read_notebook":
                report("result", read_rows(request["notebook"]))
