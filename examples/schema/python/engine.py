"""A task list with its own schema, on the stdio protocol. See docs/reference/schemas.md."""

import json
import sys
from base64 import b64decode, b64encode
from typing import Any

Json = dict[str, Any]
# Each key is `NOTEBOOK/TIMESTAMP/EDIT`, so keys sort in an order that respects causality.
Operations = dict[str, Json]

POLL_INTERVAL_MICROS = 20_000_000
effects: list[Json] = []


def emit_effect(effect_type: str, **fields: Any) -> None:
    effects.append({"type": effect_type, **fields})


def encode_json(value: Any) -> str:
    return b64encode(json.dumps(value).encode()).decode()


def change_list(elements: list[Json], operation: Json) -> None:
    element = next((other for other in elements if other["id"] == operation["element"]), None)
    if operation["kind"] == "insert_element":
        element = {"id": operation["element"], "value": operation["value"]}
    elif element is None:
        return
    elif operation["kind"] == "set_element":
        element["value"] = operation["value"]
        return
    else:
        elements.remove(element)
    if operation["kind"] != "delete_element":
        ids = [None, *(other["id"] for other in elements)]
        left = operation["left"]
        elements.insert(ids.index(left) if left in ids else len(elements), element)


def replay_operations(operations: Operations, notebook: int) -> dict[int, Json]:
    items: dict[int, Json] = {}
    for key in sorted(key for key in operations if key.startswith(f"{notebook}/")):
        operation = operations[key]
        item, field = operation["item"], operation["field"]
        fields = items.get(item, {}).get("fields", {})
        match operation["kind"]:
            case "create":
                values = dict(operation["values"])
                items[item] = {"collection": operation["collection"], "fields": values}
            case "delete":
                items.pop(item, None)
            case "set":
                fields[field] = operation["value"]
            case "set_parent":
                fields[field] = operation["parent"]
            case "increment":
                fields[field] = fields.get(field, 0) + operation["amount"]
            case "add_to_set":
                fields[field] = sorted({*fields.get(field, []), operation["value"]})
            case "remove_from_set":
                fields[field] = sorted({*fields.get(field, [])} - {operation["value"]})
            case _:
                change_list(fields.setdefault(field, []), operation)
    return items


class Node:
    """Keeps a set of operations in its key-value store."""

    def __init__(self, request: Json) -> None:
        values = request["values"].items()
        self.operations: Operations = {key: json.loads(b64decode(data)) for key, data in values}
        emit_effect("sync_blocking")

    def store_operations(self, operations: Operations) -> None:
        new_operations = {key: operations[key] for key in operations.keys() - self.operations}
        if new_operations:
            self.operations |= new_operations
            entries = [[key, encode_json(new_operations[key])] for key in sorted(new_operations)]
            emit_effect("write_batch", entries=entries)
            emit_effect("sync_blocking")


class Backend(Node):
    def __init__(self, request: Json) -> None:
        super().__init__(request)
        self.members = request["members"]

    def handle_request(self, request: Json) -> Any:
        if request["type"] == "report_state":
            return [operation["id"] for operation in self.operations.values()]
        if request["type"] == "message":
            self.store_operations(json.loads(b64decode(request["payload"])))
            visible = {
                key: operation
                for key, operation in self.operations.items()
                if request["peer"] in self.members[key.split("/")[0]]
            }
            emit_effect("send", connection=request["connection"], payload=encode_json(visible))
        return None


class Client(Node):
    def __init__(self, request: Json, acknowledges_early: bool) -> None:
        super().__init__(request)
        self.acknowledges_early = acknowledges_early
        self.pending_keys: list[str] = []
        self.connection = -1
        self.state = "closed"
        self.handle_request({"type": "timer"})

    def exchange_operations(self) -> None:
        if self.state == "open":
            emit_effect("send", connection=self.connection, payload=encode_json(self.operations))
        elif self.state == "closed":
            self.connection += 2
            self.state = "connecting"
            emit_effect("connect", connection=self.connection, peer="backend")

    def apply_edit(self, request: Json) -> None:
        notebook, edit = request["notebook"], request["edit"]
        operation = {"id": edit, "kind": request["kind"], **request["arguments"]}
        if request["kind"] in ("insert_element", "move_element"):
            fields = replay_operations(self.operations, notebook)[operation["item"]]["fields"]
            ids = [element["id"] for element in fields.get(operation["field"], [])]
            others = [None, *(other for other in ids if other != operation["element"])]
            operation["left"] = others[operation.get("new_index", operation["index"])]
        timestamp = 1 + max((int(key.split("/")[1]) for key in self.operations), default=0)
        key = f"{notebook}/{timestamp:09}/{edit}"
        self.store_operations({key: operation})
        self.pending_keys.append(key)
        level = "backend" if self.acknowledges_early else "local"
        emit_effect("acknowledge_edit", edit=edit, level=level)
        self.exchange_operations()

    def receive_operations(self, operations: Operations) -> None:
        self.store_operations(operations)
        for key in [key for key in self.pending_keys if key in operations]:
            self.pending_keys.remove(key)
            emit_effect("acknowledge_edit", edit=operations[key]["id"], level="backend")

    def handle_request(self, request: Json) -> Any:
        match request["type"]:
            case "timer":
                emit_effect("set_timer", timer=1, name="poll", delay_micros=POLL_INTERVAL_MICROS)
                self.exchange_operations()
            case "connection_opened":
                self.state = "open"
                self.exchange_operations()
            case "connection_closed":
                self.state = "closed"
            case "message":
                self.receive_operations(json.loads(b64decode(request["payload"])))
            case "apply_edit":
                self.apply_edit(request)
            case "list_items":
                return list(replay_operations(self.operations, request["notebook"]))
            case "read_item":
                return replay_operations(self.operations, request["notebook"]).get(request["item"])
            case "read_notebook":
                return replay_operations(self.operations, request["notebook"])
        return None


def check_acknowledged_edits(system: Json) -> str | None:
    if system["backend"] is None:
        return None
    for edit in system["edits"]:
        if edit["acknowledgement"] == "backend" and edit["id"] not in system["backend"]:
            return f"the backend lacks edit {edit['id']}"
    return None


def main() -> None:
    options: dict[str, str] = {}
    nodes: dict[int | str, Client | Backend] = {}
    while line := sys.stdin.readline():
        request = json.loads(line)
        result: Any = None
        match request["type"]:
            case "configure":
                options = request["options"]
                result = {
                    "protocol_version": 1,
                    "name": "tasks",
                    "model": "schema",
                    "contract": {"schema": "schema.toml", "optional_edit_kinds": ["recreate_item"]},
                    "invariants": ["acknowledged_edits_are_stored"],
                }
            case "check_invariant":
                result = check_acknowledged_edits(request["system"])
            case "start_client":
                acknowledges_early = options.get("bug") == "early_acknowledgement"
                nodes[request["node"]] = Client(request, acknowledges_early)
            case "start_backend":
                nodes[request["node"]] = Backend(request)
            case _:
                result = nodes[request["node"]].handle_request(request)
        print(json.dumps({"id": request["id"], "effects": effects, "result": result}), flush=True)
        effects.clear()


if __name__ == "__main__":
    main()
