"""Reduces the output of `syncsim trace` to the facts from which the audit judges a verdict."""

import hashlib
import json
from collections import defaultdict
from collections.abc import Iterable

from .engine.notebook import Notebook, apply_edit
from .history import Json, Trace
from .program import run_syncsim
from .workloads import Workload, format_verdict


def record_trace(workload: Workload, seed: int) -> Trace:
    output = run_syncsim("trace", *workload.options, "--seed", seed, "--json").stdout
    events = map(json.loads, output.splitlines())
    return summarize_trace(workload.name, seed, events, workload.uses_audit_engine)


def _hash_state(state: Notebook) -> str:
    return hashlib.sha256(json.dumps(state, sort_keys=True).encode()).hexdigest()[:16]


def summarize_trace(workload: str, seed: int, events: Iterable[Json], has_states: bool) -> Trace:
    """With `has_states`, the expected states come from applying the edits in trace order."""
    behavior, edit_count, is_recovery = None, 0, False
    # Maps each edit that its client must still acknowledge to that client.
    pending_edits: dict[int, int] = {}
    authors: set[tuple[int, int]] = set()
    readers: set[tuple[int, int]] = set()
    digests: dict[str, set[str]] = defaultdict(set)
    states: dict[str, set[str]] = defaultdict(set)
    notebooks: dict[str, Notebook] = defaultdict(dict)
    for event in events:
        client = event["node"]["client"] if isinstance(event.get("node"), dict) else -1
        match event["event"]:
            case "edit":
                edit_count += 1
                pending_edits[event["id"]] = client
                authors.add((client, event["notebook"]))
                if has_states:
                    [(kind, arguments)] = json.loads(event["edit"]).items()
                    apply_edit(notebooks[str(event["notebook"])], kind, arguments)
            case "acknowledged" if event["level"] == "backend" and not is_recovery:
                pending_edits.pop(event["edit"], None)
            case "started" if not is_recovery:
                pending_edits = {key: item for key, item in pending_edits.items() if item != client}
            case "phase" if event["name"] == "recovery":
                is_recovery = True
            case "digest":
                digests[str(event["notebook"])].add(event["digest"])
                readers.add((client, event["notebook"]))
            case "log" if has_states:
                record = json.loads(event["message"])
                if record["type"] == "behavior":
                    behavior = record["name"]
                else:
                    states[str(record["notebook"])].add(_hash_state(record["state"]))
    notebook_ids = {*digests, *notebooks} if has_states else set()
    return Trace(
        workload=workload,
        seed=seed,
        behavior=behavior,
        verdict=format_verdict(event["outcome"], event),
        trace_hash=event["trace_hash"],
        edit_count=edit_count,
        unacknowledged_edits=sorted(pending_edits),
        unread_authors=sorted({client for client, _ in authors - readers}),
        digests={key: sorted(values) for key, values in digests.items()},
        states={key: sorted(values) for key, values in states.items()},
        expected_states={key: [_hash_state(notebooks[key])] for key in notebook_ids},
    )
