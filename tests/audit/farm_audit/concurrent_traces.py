"""Applies the model of concurrent edits to a trace of an engine of hosts/."""

import json
from collections import Counter, defaultdict
from collections.abc import Iterable
from itertools import dropwhile, takewhile

from .concurrent_model import Edit, count_concurrent_pairs, list_violations
from .engine.notebook import Notebook
from .history import Json, Judgment
from .workloads import format_verdict

# The events that make a client's earlier edits optional, unless they have one of these levels.
EXCUSING_EVENTS = {"crashed": {"local", "backend"}, "wiped": {"backend"}, "restored": {"backend"}}


class _Execution:
    """The edits of each notebook, and each client's last read after them."""

    def __init__(self, events: Iterable[Json]) -> None:
        self.edits: dict[int, list[Edit]] = defaultdict(list)
        self.states: dict[int, dict[int, Notebook]] = defaultdict(dict)
        self._edits_by_id: dict[int, Edit] = {}
        self._start_counts: Counter[int] = Counter()
        self._levels: dict[int, set[str]] = defaultdict(set)
        self._later_faults: dict[int, set[str]] = defaultdict(set)
        for event in events:
            if isinstance(event.get("node"), dict):
                self._add_event(event, event["node"]["client"])
        for edit_id, faults in self._later_faults.items():
            is_required = all(EXCUSING_EVENTS[fault] & self._levels[edit_id] for fault in faults)
            self._edits_by_id[edit_id].is_required = is_required

    def _add_event(self, event: Json, client: int) -> None:
        match event["event"]:
            case "started":
                self._start_counts[client] += 1
            case "edit":
                [(kind, arguments)] = json.loads(event["edit"]).items()
                edit = Edit(event["id"], (client, self._start_counts[client]), kind, arguments)
                self.edits[event["notebook"]].append(edit)
                self._edits_by_id[edit.id] = edit
                self.states[event["notebook"]].clear()
            case "acknowledged":
                self._levels[event["edit"]].add(event["level"])
            case fault if fault in EXCUSING_EVENTS:
                for edit in self._edits_by_id.values():
                    if edit.process[0] == client:
                        self._later_faults[edit.id].add(fault)
            case "log" if event["message"].startswith("{"):
                record = json.loads(event["message"])
                if record["type"] == "state":
                    self.states[record["notebook"]][client] = record["state"]
                else:
                    edit = self._edits_by_id[record["id"]]
                    edit.note, edit.known_ids = record["note"], record["known_ids"]


def _collect_violations(execution: _Execution, is_strict: bool) -> list[str]:
    violations = []
    for notebook, edits in execution.edits.items():
        states = list(execution.states[notebook].values())
        if not states or states.count(states[0]) != len(states):
            violations.append(f"the clients of notebook {notebook} show no common state")
        else:
            violations += list_violations(edits, states[0], is_strict)
    return violations


def _precedes_recovery(event: Json) -> bool:
    return not (event["event"] == "phase" and event["name"] == "recovery")


def _collect_probe_violations(events: list[Json], settled_event_count: int) -> list[str]:
    """Returns what justifies a failure of `durability` at the end of a probe that made edits.

    They extend the log, so `altered_log` then alters another edit than in the settled state.
    """
    later_events = events[settled_event_count:]
    probe_events = list(dropwhile(lambda event: event["event"] != "edit", later_events))
    phases = {event["name"] for event in probe_events if event["event"] == "phase"}
    if not probe_events or phases - {"drain"} or events[-1].get("oracle") != "durability":
        return []
    execution = _Execution(events)
    return [
        violation
        for notebook, states in execution.states.items()
        for state in states.values()
        for violation in list_violations(execution.edits[notebook], state, is_strict=True)
    ]


def judge_trace(workload: str, seed: int, events: list[Json]) -> Judgment:
    settled_events = list(takewhile(_precedes_recovery, events))
    execution = _Execution(settled_events)
    possible_violations = _collect_violations(execution, is_strict=True)
    if workload.endswith("altered_log"):
        possible_violations += _collect_probe_violations(events, len(settled_events))
    notebooks = execution.edits.values()
    return Judgment(
        workload=workload,
        seed=seed,
        verdict=format_verdict(events[-1]["outcome"], events[-1]),
        certain_violations=_collect_violations(execution, is_strict=False),
        possible_violations=possible_violations,
        concurrent_pair_count=sum(map(count_concurrent_pairs, notebooks)),
        optional_edit_count=sum(not edit.is_required for edits in notebooks for edit in edits),
    )
