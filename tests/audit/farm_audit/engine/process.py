"""The engine's process. Each execution draws one behavior from the option `behaviors`.

All clients share one copy of each notebook, so exactly one final state is correct. Every read of
the final state is logged in the trace, from which the audit judges the execution.
"""

import json
import os
import signal
import sys
from collections import defaultdict

from .confinement import list_permitted_operations
from .mutations import MUTATIONS, UNKNOWN_NOTE, Edits
from .notebook import Json, Notebook, apply_edit, create_note

# After the last edit of scenarios/engine.toml, and before settlement ends.
FINAL_STATE_MICROS = 300_000_000
WRONG_BEHAVIORS = (*MUTATIONS, "diverge", "keep_changing", "omit_acknowledgement", "forget")
CRASHING_BEHAVIORS = ("exit", "abort", "segfault")
# The shared copy passes through no disk and no connection, which these checks rightly report. They
# are disabled, except for the one that the option `enabled_check` names.
DATA_FLOW_CHECKS = ("impossible_acknowledgement", "leaked_state")

effects: list[Json] = []


def emit_effect(effect_type: str, **fields: Json) -> None:
    effects.append({"type": effect_type, **fields})


def log_record(record_type: str, **fields: Json) -> None:
    emit_effect("log", message=json.dumps({"type": record_type, **fields}))


class Engine:
    def __init__(self, behavior: str) -> None:
        log_record("behavior", name=behavior)
        if behavior == "flaky":
            behavior = "drop_note" if os.urandom(1)[0] % 2 else "correct"
        self._behavior = behavior
        self._notebooks: dict[int, Notebook] = defaultdict(dict)
        self._edits: dict[int, Edits] = defaultdict(list)
        self._start_micros: int | None = None
        self._restarted_clients: set[int] = set()

    def handle_request(self, request: Json) -> Json:
        """Returns the result of a read."""
        if self._start_micros is None:
            self._start_micros = request["wall_clock_micros"]
        is_final = request["wall_clock_micros"] - self._start_micros > FINAL_STATE_MICROS
        match request["type"]:
            case "start_client" if is_final:
                self._restarted_clients.add(request["node"])
            case "start_client" | "timer" if self._behavior == "keep_changing":
                emit_effect("set_timer", timer=1, name="change", delay_micros=50_000_000)
            case "apply_edit":
                self._apply_edit(request)
            case "list_items":
                return list(map(int, self._read_notebook(request, is_final)))
            case "read_item":
                return self._read_notebook(request, is_final).get(str(request["item"]))
            case "read_notebook":
                return self._read_notebook(request, is_final)
        return None

    def _apply_edit(self, request: Json) -> None:
        self._misbehave()
        notebook, kind, arguments = request["notebook"], request["kind"], request["arguments"]
        apply_edit(self._notebooks[notebook], kind, arguments)
        self._edits[notebook].append((kind, arguments))
        emit_effect("acknowledge_edit", edit=request["edit"], level="local")
        if self._behavior != "omit_acknowledgement":
            emit_effect("acknowledge_edit", edit=request["edit"], level="backend")

    def _misbehave(self) -> None:
        match self._behavior:
            case "exit":
                sys.exit(0)
            case "abort":
                os.abort()
            case "segfault":
                os.kill(os.getpid(), signal.SIGSEGV)
            case "loop":
                while True:
                    pass

    def _read_notebook(self, request: Json, is_final: bool) -> Notebook:
        notebook_id, client = request["notebook"], request["node"]
        if not is_final:
            return self._notebooks[notebook_id]
        notebook: Notebook = json.loads(json.dumps(self._notebooks[notebook_id]))
        match self._behavior:
            case "diverge" if client == 1:
                notebook[UNKNOWN_NOTE] = create_note("unknown")
            case "keep_changing":
                notebook[UNKNOWN_NOTE] = create_note(str(request["wall_clock_micros"]))
            case "forget" if client in self._restarted_clients:
                notebook.clear()
            case behavior if behavior in MUTATIONS:
                MUTATIONS[behavior](notebook, self._edits[notebook_id])
        log_record("state", notebook=notebook_id, client=client, state=notebook)
        return notebook


def main() -> None:
    behaviors: list[str] = []
    engine = private_file = None
    while line := sys.stdin.readline():
        request = json.loads(line)
        if request["type"] == "configure":
            behaviors = request["options"]["behaviors"].split(",")
            private_file = request["options"].get("private_file")
            enabled_check = request["options"].get("enabled_check")
            disabled_checks = [name for name in DATA_FLOW_CHECKS if name != enabled_check]
            result = {
                "protocol_version": 1,
                "name": "audit",
                "model": "notebook",
                "contract": {"disabled_checks": disabled_checks},
            }
        else:
            if private_file and not engine:
                for name in list_permitted_operations(private_file):
                    emit_effect("assert_always", name=f"cannot {name}", condition=False)
            engine = engine or Engine(behaviors[request["random"] % len(behaviors)])
            result = engine.handle_request(request)
        print(json.dumps({"id": request["id"], "effects": effects, "result": result}), flush=True)
        effects.clear()


if __name__ == "__main__":
    main()
