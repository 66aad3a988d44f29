"""A stdio engine whose tabs share a disk, and exchange sets of notes with the backend.

A tab reads what other tabs have stored at the request types of the option `load_triggers`. The
engine is correct if those are `start_client`, `connection_opened` and `notification`.
"""

import json
import sys
from base64 import b64decode, b64encode
from collections import defaultdict
from dataclasses import dataclass, field
from typing import Any

Json = dict[str, Any]
EMPTY_FIELDS: Json = {"tags": [], "counter": 0, "parent": None, "body": ""}
DESCRIPTION = {
    "protocol_version": 1,
    "name": "tabs",
    "model": "notebook",
    "reads_storage_by_calls": True,
    "contract": {
        "edit_kinds": ["create_note"],
        "transport_mode": "ordered",
        "acknowledgement_levels": ["local"],
        "survived_faults": ["offline", "tab"],
    },
}


def encode_json(value: object) -> str:
    return b64encode(json.dumps(value).encode()).decode()


@dataclass
class Replica:
    # The keys are NOTEBOOK/NOTE.
    titles: dict[str, str] = field(default_factory=dict)
    connections: set[int] = field(default_factory=set)
    next_connection: int = 1

    def load_titles(self, request: Json) -> None:
        print(json.dumps({"id": request["id"], "call": {"type": "scan_values", "prefix": ""}}))
        sys.stdout.flush()
        for key, data in json.loads(input())["result"]:
            self.titles[key] = json.loads(b64decode(data))

    def store_titles(self, titles: dict[str, str]) -> list[Json]:
        self.titles |= titles
        entries = [[key, encode_json(title)] for key, title in titles.items()]
        return [{"type": "write_batch", "entries": entries}, {"type": "sync_blocking"}]

    def send_titles(self, titles: dict[str, str], connections: set[int]) -> list[Json]:
        payload = encode_json(titles)
        return [{"type": "send", "connection": c, "payload": payload} for c in sorted(connections)]

    def handle_request(self, request: Json) -> list[Json]:
        """Returns the effects of `request`."""
        is_client = request["node"] != "backend"
        match request["type"]:
            case "start_client" | "timer":
                self.next_connection += 2
                return [{"type": "connect", "connection": self.next_connection, "peer": "backend"}]
            case "connection_opened":
                self.connections.add(request["connection"])
                return self.send_titles(self.titles, {request["connection"]})
            case "connection_closed":
                self.connections.discard(request["connection"])
                timer = {"type": "set_timer", "timer": 1, "name": "retry", "delay_micros": 10**8}
                return [timer] if is_client else []
            case "notification":
                return self.send_titles(self.titles, self.connections)
            case "apply_edit":
                arguments = request["arguments"]
                titles = {f"{request['notebook']}/{arguments['note']}": arguments["title"]}
                return [
                    *self.store_titles(titles),
                    {"type": "acknowledge_edit", "edit": request["edit"], "level": "local"},
                    {"type": "notify_processes", "payload": ""},
                    *self.send_titles(titles, self.connections),
                ]
            case "message":
                received = json.loads(b64decode(request["payload"]))
                if titles := {key: received[key] for key in received if key not in self.titles}:
                    peers = set() if is_client else self.connections
                    return self.store_titles(titles) + self.send_titles(titles, peers)
        return []

    def read_state(self, request: Json) -> object:
        notes = {
            int(key.split("/")[1]): {"title": title, **EMPTY_FIELDS}
            for key, title in self.titles.items()
            if key.startswith(f"{request['notebook']}/")
        }
        if request["type"] == "read_item":
            return notes.get(request["item"])
        return list(notes) if request["type"] == "list_items" else notes


def main() -> None:
    replicas: dict[str, Replica] = defaultdict(Replica)
    load_triggers: list[str] = []
    for request in map(json.loads, sys.stdin):
        response = {"id": request["id"]}
        name = f"{request.get('node')}/{request.get('process')}"
        if request["type"].startswith("start"):
            replicas[name] = Replica()
        if request["type"] in load_triggers:
            replicas[name].load_titles(request)
        if request["type"] == "configure":
            load_triggers = request["options"].get("load_triggers", "").split(",")
            response["result"] = DESCRIPTION
        elif request["type"].startswith(("read_", "list_")):
            response["result"] = replicas[name].read_state(request)
        else:
            response["effects"] = replicas[name].handle_request(request)
        print(json.dumps(response), flush=True)


if __name__ == "__main__":
    main()
