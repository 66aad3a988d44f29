"""The client and its driver. It prints what each author knew, and each read of the final state.

The argument is the defect: `none`, `altered_log` or `missing_sync`.
"""

import contextlib
import json
import os
import socket
import sys
import threading
import time

from .edit_log import EditLog, Json
from .state import alter_log, anchor_text_edit, compute_notes
from .transport import PORT, TIMEOUT_SECONDS, receive_message, send_message

DRIVER_DESCRIPTOR = 3
ANSWERED_TYPES = ("apply_edit", "list_items", "read_item", "read_notebook")
POLL_SECONDS = 90
# Five minutes into a plan: after the barrier of scenarios/replicated.toml.
FINAL_STATE_UNIX_SECONDS = 1_798_761_900


def write_line(descriptor: int, **fields: Json) -> None:
    os.write(descriptor, f"{json.dumps(fields)}\n".encode())


def acknowledge_edit(edit: Json, level: str) -> None:
    write_line(DRIVER_DESCRIPTOR, acknowledge_edit={"edit": edit["id"], "level": level})


class Client:
    def __init__(self, defect: str) -> None:
        self._defect = defect
        self._confirmed, self._own = EditLog("confirmed"), EditLog("own")
        self._lock = threading.Lock()
        self._sync_request = threading.Event()

    def sync_continuously(self) -> None:
        while True:
            with contextlib.suppress(OSError, ValueError):
                self._exchange_edits()
            self._sync_request.wait(POLL_SECONDS)
            self._sync_request.clear()

    def handle_request(self, request: Json) -> Json:
        with self._lock:
            match request["type"]:
                case "connectivity_changed":
                    self._sync_request.set()
                case "apply_edit":
                    self._apply_edit(request)
                case "list_items":
                    return list(self._read_notebook(request["notebook"]))
                case "read_item":
                    return self._read_notebook(request["notebook"]).get(request["item"])
                case "read_notebook":
                    return self._read_notebook(request["notebook"])
        return None

    def _list_pending_edits(self) -> list[Json]:
        return self._confirmed.exclude_known_edits(self._own.edits)

    def _list_edits(self, notebook: int) -> list[Json]:
        edits = self._confirmed.edits + self._list_pending_edits()
        return [edit for edit in edits if edit["notebook"] == notebook]

    def _exchange_edits(self) -> None:
        with self._lock:
            request = {"cursor": len(self._confirmed.edits), "edits": self._list_pending_edits()}
        with socket.create_connection(("backend", PORT), TIMEOUT_SECONDS) as stream:
            send_message(stream, "POST / HTTP/1.1", request)
            edits = receive_message(stream)
        with self._lock:
            self._confirmed.append_edits(edits)
            for edit in edits:
                if edit in self._own.edits:
                    acknowledge_edit(edit, "backend")

    def _apply_edit(self, request: Json) -> None:
        notebook = request["notebook"]
        edit = {"id": request["edit"], "notebook": notebook, "kind": request["kind"]}
        edit |= request["arguments"]
        note = self._read_notebook(notebook).get(edit["note"])
        known_ids = [known["id"] for known in self._list_edits(notebook)]
        write_line(sys.stdout.fileno(), type="edit", id=edit["id"], note=note, known_ids=known_ids)
        anchor_text_edit(edit, note["body"] if note else "")
        self._own.append_edits([edit], is_durable=self._defect != "missing_sync")
        acknowledge_edit(edit, "local")
        self._sync_request.set()

    def _read_notebook(self, notebook: int) -> dict[int, Json]:
        edits = self._list_edits(notebook)
        if time.time() < FINAL_STATE_UNIX_SECONDS:
            return compute_notes(edits)
        notes = compute_notes(alter_log(edits) if self._defect == "altered_log" else edits)
        write_line(sys.stdout.fileno(), type="state", notebook=notebook, state=notes)
        return notes


def main() -> None:
    client = Client(sys.argv[1])
    threading.Thread(target=client.sync_continuously).start()
    with open(DRIVER_DESCRIPTOR, "rb") as requests:
        for request in map(json.loads, requests):
            result = client.handle_request(request)
            if request["type"] in ANSWERED_TYPES:
                write_line(DRIVER_DESCRIPTOR, result=result)


if __name__ == "__main__":
    main()
