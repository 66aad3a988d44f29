"""A child that uses the calls and the byte streams of the stdio protocol, and logs what it gets."""

import json
import sys
from base64 import b64decode, b64encode
from typing import Any

Json = dict[str, Any]

UPLOAD = bytes(index % 251 for index in range(400_000))
ECHO_STREAM = 1
REFUSED_STREAM = 3
effects: list[Json] = []
received: dict[str | int, bytes] = {"backend": b"", 0: b""}
edit_ids: list[int] = []


def emit_effect(effect_type: str, **fields: Any) -> None:
    effects.append({"type": effect_type, **fields})


def write_response(request: Json, **fields: Any) -> None:
    print(json.dumps({"id": request["id"], "effects": effects, **fields}), flush=True)
    effects.clear()


def make_call(request: Json, call_type: str, **fields: Any) -> Any:
    write_response(request, call={"type": call_type, **fields})
    answer = json.loads(sys.stdin.readline())
    return f"errno {answer['errno']}" if "errno" in answer else answer["result"]


def write_log(*values: Any) -> None:
    emit_effect("log", message=" ".join(map(str, values)))


def use_storage(request: Json) -> None:
    def log_call(call_type: str, **fields: Any) -> Any:
        result = make_call(request, call_type, **fields)
        write_log(call_type, json.dumps(result))
        return result

    log_call("open_path", path="/data/log", access="write", mode="create")
    log_call("create_directory", path="/data")
    first = log_call("open_path", path="/data/log", access="read_write", mode="create_new")
    second = log_call("open_path", path="/data/log", access="read", mode="existing")
    log_call("write_handle", handle=first, offset=1, data="YWI=")
    log_call("write_handle", handle=first, data="Yw==")
    log_call("set_lock", handle=first, start=0, mode="exclusive")
    log_call("set_lock", handle=second, start=2, end=3, mode="shared")
    log_call("rename_path", **{"from": "/data/log", "to": "/data/old"})
    log_call("list_directory", path="/data")
    log_call("remove_directory", path="/data")
    log_call("read_handle", handle=second, offset=1, max_length=9)
    log_call("close_handle", handle=second)
    log_call("close_handle", handle=second)
    emit_effect("write_batch", entries=[["a/1", "eA=="], ["b/1", "eQ=="]])
    log_call("scan_values", prefix="b/")
    log_call("start_handle_sync", handle=first, sync=7)


def handle_backend_request(request: Json) -> None:
    """Reads nothing for a second, and then echoes everything after the end of the data."""
    if request["type"] == "start_backend":
        emit_effect("listen", port=7)
    elif request["type"] == "stream_accepted":
        write_log("accepted", request["stream"], request["peer"], request["port"])
        emit_effect("pause_stream", stream=request["stream"])
        emit_effect("set_timer", timer=request["stream"], name="resume", delay_micros=1_000_000)
    elif request["type"] == "timer":
        data = make_call(request, "resume_stream", stream=request["timer"])["data"]
        received["backend"] += b64decode(data)
        write_log("resumed with", len(received["backend"]))
    elif request["type"] == "stream_data":
        received["backend"] += b64decode(request["data"])
        if request["is_ended"]:
            data = b64encode(received["backend"]).decode()
            emit_effect("write_stream", stream=request["stream"], data=data)
            emit_effect("close_stream", stream=request["stream"])


def handle_client_request(request: Json) -> None:
    if request["type"] == "start_client" and not make_call(request, "list_files"):
        use_storage(request)
        emit_effect("connect_stream", stream=ECHO_STREAM, peer="backend", port=7)
        emit_effect("connect_stream", stream=REFUSED_STREAM, peer="backend", port=8)
    elif request["type"] == "sync_completed":
        write_log("synced", request["sync"])
    elif request["type"] == "stream_connected":
        emit_effect("write_stream", stream=ECHO_STREAM, data=b64encode(UPLOAD).decode())
        emit_effect("shut_down_stream", stream=ECHO_STREAM)
        write_log("unsent", make_call(request, "count_unsent_bytes", stream=ECHO_STREAM))
    elif request["type"] == "stream_drained":
        write_log("drained")
    elif request["type"] == "stream_failed":
        write_log("failed", request["stream"], request["errno"])
    elif request["type"] == "stream_data":
        received[0] += b64decode(request["data"])
        if request["is_ended"]:
            write_log("echoed", received[0] == UPLOAD)
            emit_effect("close_stream", stream=ECHO_STREAM)


def handle_request(request: Json) -> Any:
    if request["type"] == "configure":
        return {
            "protocol_version": 1,
            "name": "streams",
            "model": "custom",
            "reads_storage_by_calls": True,
            "contract": {"edit_kinds": ["touch"], "acknowledgement_levels": []},
        }
    if request["node"] == "backend":
        handle_backend_request(request)
    elif request["node"] == 0:
        handle_client_request(request)
    if request["type"] == "apply_edit":
        edit_ids.append(request["edit"])
    results = {"list_items": [0], "read_item": edit_ids, "read_notebook": {"0": edit_ids}}
    return results.get(request["type"])


while line := sys.stdin.readline():
    message = json.loads(line)
    write_response(message, result=handle_request(message))
