"""A child with two services and a previous version, which logs its starts and connections.

It rejects every edit. Each process reports the option `state`, and the invariant requires `valid`.
"""

import json
import sys
from typing import Any

Json = dict[str, Any]

CONFIGURATION: Json = {
    "protocol_version": 1,
    "name": "deployment",
    "model": "rows",
    "invariants": ["states_are_valid"],
    "contract": {
        "rejects_edits": True,
        "survived_faults": ["client_crash", "backend_crash", "upgrade"],
        "services": [{"name": "api"}, {"name": "database"}],
        "previous_versions": [{}],
    },
}
options: Json = {}


def check_invariant(system: Json) -> str | None:
    states = [system["backend"], *system["services"].values()]
    states += [client["state"] for client in system["clients"]]
    if system["is_settled"] and not system["clients"]:
        return "the settled system has no client"
    return next((f"a state is {state}" for state in states if state not in (None, "valid")), None)


def compute_result(request: Json) -> Any:
    if request["type"] == "configure":
        options.update(request["options"])
        return CONFIGURATION
    if request["type"] == "check_invariant":
        return check_invariant(request["system"])
    results = {"list_items": [], "read_notebook": {}, "report_state": options.get("state", "valid")}
    return results.get(request["type"])


def list_effects(request: Json) -> list[Json]:
    name = request["process"] if request.get("node") == "backend" else "client"
    effects: list[Json] = []
    if request["type"] in ("start_client", "start_backend"):
        effects.append({"type": "log", "message": f"{name} has age {request['version_age']}"})
    if request["type"] == "start_client":
        effects.append(
            {"type": "connect", "connection": 1, "peer": "backend", "service": "database"}
        )
    elif request["type"] == "connection_opened" and name != "client":
        effects.append({"type": "log", "message": f"{name} accepted"})
    elif request["type"] == "apply_edit":
        effects.append({"type": "reject_edit", "edit": request["edit"]})
    return effects


while line := sys.stdin.readline():
    message = json.loads(line)
    response = {"id": message["id"], "effects": list_effects(message)}
    print(json.dumps({**response, "result": compute_result(message)}), flush=True)
