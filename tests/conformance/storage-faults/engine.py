"""A grow-only set of notes in one notebook, which survives storage errors, evictions and tabs.

Every process keeps all its state in its device's storage. With the option `defect=ignores_errors`,
a client acknowledges an edit whose write has failed.
"""

import json
import sys
from base64 import b64decode, b64encode
from typing import Any

Json = dict[str, Any]

EMPTY_NOTE: Json = {"tags": [], "counter": 0, "parent": None, "body": ""}
SYNC_INTERVAL_MICROS = 30_000_000
effects: list[Json] = []


def emit_effect(effect_type: str, **fields: Any) -> None:
    effects.append({"type": effect_type, **fields})


def write_response(request: Json, **fields: Any) -> None:
    print(json.dumps({"id": request["id"], "effects": effects, **fields}), flush=True)
    effects.clear()


def make_call(request: Json, call_type: str, **fields: Any) -> Any:
    write_response(request, call={"type": call_type, **fields})
    answer = json.loads(sys.stdin.readline())
    if "errno" in answer:
        emit_effect("assert_sometimes", name=f"{call_type} {answer['errno']}", condition=True)
        raise OSError(answer["errno"], call_type)
    return answer["result"]


def encode_text(text: str) -> str:
    return b64encode(text.encode()).decode()


def read_notes(request: Json) -> Json:
    return {
        note: {**EMPTY_NOTE, "title": b64decode(title).decode()}
        for note, title in make_call(request, "scan_values", prefix="")
    }


def send_notes(request: Json) -> None:
    entries = make_call(request, "scan_values", prefix="")
    emit_effect("send", connection=request["connection"], payload=encode_text(json.dumps(entries)))


def start_exchange(request: Json) -> None:
    emit_effect("close", connection=1)
    emit_effect("connect", connection=1, peer="backend")
    emit_effect("set_timer", timer=0, name="sync", delay_micros=SYNC_INTERVAL_MICROS)
    if request["type"] == "notification":
        emit_effect("assert_sometimes", name=b64decode(request["payload"]).decode(), condition=True)


def store_message(request: Json) -> None:
    entries = json.loads(b64decode(request["payload"]))
    known_notes = read_notes(request)
    if new_entries := [entry for entry in entries if entry[0] not in known_notes]:
        emit_effect("write_batch", entries=new_entries)
    if request["node"] == "backend":
        emit_effect("sync_blocking")
        send_notes(request)
        return
    for note, _ in entries:
        emit_effect("acknowledge_edit", edit=int(note), level="backend")


def apply_edit(request: Json, defect: str) -> None:
    entry = [str(request["edit"]), encode_text(request["arguments"]["title"])]
    try:
        make_call(request, "write_batch", entries=[entry])
    except OSError:
        if defect != "ignores_errors":
            emit_effect("reject_edit", edit=request["edit"])
            return
    emit_effect("start_sync", sync=request["edit"])
    emit_effect("notify_processes", payload=encode_text("edited"))


def configure_engine() -> Json:
    contract = {
        "transport_mode": "ordered",
        "edit_kinds": ["create_note"],
        "survived_faults": ["client_crash", "backend_crash", "storage_error", "eviction", "tab"],
        "rejects_edits": True,
        "exits_on_storage_error": True,
        "max_convergence_time": "2m",
    }
    return {"protocol_version": 1, "name": "storage", "model": "notebook", "contract": contract}


def handle_request(request: Json, defect: str) -> Any:
    match request["type"]:
        case "start_client" | "timer" | "notification":
            start_exchange(request)
        case "connection_opened" if request["node"] != "backend":
            send_notes(request)
        case "message":
            store_message(request)
        case "apply_edit":
            apply_edit(request, defect)
        case "sync_completed":
            emit_effect("acknowledge_edit", edit=request["sync"], level="local")
        case "sync_failed":
            emit_effect("assert_sometimes", name=f"sync {request['errno']}", condition=True)
            emit_effect("exit_process")
        case "storage_evicted":
            emit_effect("assert_sometimes", name="evicted", condition=True)
        case "list_items":
            return [int(note) for note in read_notes(request)]
        case "read_item":
            return read_notes(request).get(str(request["item"]))
        case "read_notebook":
            return read_notes(request)
    return None


def main() -> None:
    defect = ""
    while line := sys.stdin.readline():
        request = json.loads(line)
        if request["type"] == "configure":
            defect = request["options"].get("defect", "")
            write_response(request, result=configure_engine())
            continue
        try:
            write_response(request, result=handle_request(request, defect))
        except OSError:
            emit_effect("exit_process")
            write_response(request)


if __name__ == "__main__":
    main()
