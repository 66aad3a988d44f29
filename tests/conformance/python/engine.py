"""The conformance engine on the stdio protocol. ../README.md describes its behavior."""

import json
import sys
from base64 import b64decode, b64encode
from typing import Any

Json = dict[str, Any]

EXTRA_NOTE = 4_000_000
effects: list[Json] = []


def emit_effect(effect_type: str, **fields: Any) -> None:
    effects.append({"type": effect_type, **fields})


def write_response(request: Json, **fields: Any) -> None:
    print(json.dumps({"id": request["id"], "effects": effects, **fields}), flush=True)
    effects.clear()


def should_inject_fault(request: Json, name: str) -> bool:
    write_response(request, fault_point=name)
    return bool(json.loads(sys.stdin.readline())["inject"])


def encode_text(text: str) -> str:
    return b64encode(text.encode()).decode()


def format_records(records: dict[str, str]) -> str:
    return "".join(f"{key} {title}\n" for key, title in sorted(records.items()))


def parse_records(data: str, skip_count: int) -> dict[str, str]:
    lines = b64decode(data).decode().split("\n")[skip_count:-1]
    return dict(line.split(" ", 1) for line in lines)


def send_records(request: Json, connection: int, records: dict[str, str]) -> None:
    text = f"{request['wall_clock_micros'] // 1000}\n{format_records(records)}"
    emit_effect("send", connection=connection, payload=encode_text(text))


class Backend:
    def __init__(self, request: Json) -> None:
        self.members = request["members"]
        self.records = parse_records(request["files"].get("records", ""), 0)
        emit_effect("sync_blocking")

    def handle_request(self, request: Json) -> None:
        if request["type"] != "message":
            return
        if should_inject_fault(request, "drop_request"):
            emit_effect("close", connection=request["connection"])
            return
        merged = self.records | parse_records(request["payload"], 1)
        emit_effect("assert_sometimes", name="new_records", condition=merged != self.records)
        if merged != self.records:
            self.records = merged
            emit_effect("set_file_length", name="new", length=0)
            emit_effect(
                "write_file", name="new", offset=0, data=encode_text(format_records(merged))
            )
            emit_effect("sync_blocking")
            emit_effect("rename_file", **{"from": "new", "to": "records"})
            emit_effect("sync_blocking")
        visible = {
            key: title
            for key, title in merged.items()
            if request["peer"] in self.members[key.split("/")[0]]
        }
        send_records(request, request["connection"], visible)


class Client:
    def __init__(self, request: Json, defect: str) -> None:
        self.defect = defect
        self.records = {key: b64decode(data).decode() for key, data in request["values"].items()}
        self.pending_edits: dict[str, int] = {}
        self.reply_count = 0
        self.connection = -1
        self.state = "closed"
        self.handle_timer(request)

    def handle_timer(self, request: Json) -> None:
        emit_effect("set_timer", timer=1, name="exchange", delay_micros=60_000_000)
        self.exchange_records(request)

    def exchange_records(self, request: Json) -> None:
        if self.state == "open":
            send_records(request, self.connection, self.records)
        elif self.state == "closed" and request["is_online"]:
            self.connection += 2
            self.state = "connecting"
            emit_effect("connect", connection=self.connection, peer="backend")

    def store_record(self, key: str, title: str) -> None:
        self.records[key] = title
        emit_effect("write_batch", entries=[[key, encode_text(title)]])

    def apply_edit(self, request: Json) -> None:
        if self.defect == "error":
            raise ValueError("injected error")
        emit_effect("assert_always", name="no_defect", condition=self.defect != "assertion")
        key = f"{request['notebook']}/{request['arguments']['note']}"
        emit_effect("log", message=f"creating {key}")
        self.store_record(key, request["arguments"]["title"])
        self.pending_edits[key] = request["edit"]
        if self.defect == "ack_before_sync":
            emit_effect("acknowledge_edit", edit=request["edit"], level="local")
        else:
            emit_effect("start_sync", sync=request["edit"], scope="values")

    def receive_records(self, request: Json) -> None:
        self.reply_count += 1
        for key, title in parse_records(request["payload"], 1).items():
            if key not in self.records and self.defect != "ignore_replies":
                self.store_record(key, title)
            if key in self.pending_edits and self.defect != "no_ack":
                emit_effect("acknowledge_edit", edit=self.pending_edits.pop(key), level="backend")

    def read_notes(self, notebook: int) -> dict[int, Json]:
        prefix = f"{notebook}/"
        titles = {
            int(key[len(prefix) :]): title
            for key, title in self.records.items()
            if key.startswith(prefix)
        }
        if self.defect == "extra_note":
            titles[EXTRA_NOTE] = "extra"
        suffix = str(self.reply_count) if self.defect == "unsettled" else ""
        return {
            note: {"title": title + suffix, "tags": [], "counter": 0, "parent": None, "body": ""}
            for note, title in titles.items()
        }

    def handle_request(self, request: Json) -> Any:
        match request["type"]:
            case "timer":
                self.handle_timer(request)
            case "connection_opened":
                self.state = "open"
                self.exchange_records(request)
            case "connection_closed":
                self.state = "closed"
            case "connectivity_changed":
                self.exchange_records(request)
            case "message":
                self.receive_records(request)
            case "sync_completed":
                emit_effect("acknowledge_edit", edit=request["sync"], level="local")
            case "apply_edit":
                self.apply_edit(request)
            case "list_items":
                return list(self.read_notes(request["notebook"]))
            case "read_item":
                return self.read_notes(request["notebook"]).get(request["item"])
            case "read_notebook":
                return self.read_notes(request["notebook"])
        return None


def configure_engine(options: dict[str, str]) -> Json:
    for name in options.keys() - {"defect"}:
        raise ValueError(f'unknown engine option "{name}"')
    contract = {
        "edit_kinds": ["create_note"],
        "sometimes_assertions": ["new_records"],
        "fault_points": ["drop_request"],
    }
    return {"protocol_version": 1, "name": "conformance", "model": "notebook", "contract": contract}


def main() -> None:
    options: dict[str, str] = {}
    nodes: dict[int | str, Client | Backend] = {}
    while line := sys.stdin.readline():
        request = json.loads(line)
        try:
            result = None
            match request["type"]:
                case "configure":
                    options = request["options"]
                    result = configure_engine(options)
                case "start_client":
                    nodes[request["node"]] = Client(request, options.get("defect", ""))
                case "start_backend":
                    nodes[request["node"]] = Backend(request)
                case _:
                    result = nodes[request["node"]].handle_request(request)
            write_response(request, result=result)
        except ValueError as error:
            write_response(request, error={"kind": type(error).__name__, "message": str(error)})


if __name__ == "__main__":
    main()
