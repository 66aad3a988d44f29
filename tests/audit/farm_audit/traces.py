"""Reduces the output of `syncsim trace` to the facts from which the audit judges a verdict."""

import hashlib
import json
from collections import defaultdict
from collections.abc import Iterable
from typing import NamedTuple

from .engine.notebook import Notebook, apply_edit
from .history import Json, Trace
from .program import run_syncsim
from .workloads import Workload, format_verdict

# Each of these phases follows the recovery and makes further edits. A trace has at most one.
PROBE_PHASE = "unsynced_acknowledgement"
CLOSED_TAB_PHASE = "closed_tab"
PROBE_KEY_SUFFIX = " after the probe"


def read_trace(workload: Workload, seed: int) -> list[Json]:
    output = run_syncsim("trace", *workload.options, "--seed", seed, "--json").stdout
    return list(map(json.loads, output.splitlines()))


def _hash_state(state: Notebook) -> str:
    return hashlib.sha256(json.dumps(state, sort_keys=True).encode()).hexdigest()[:16]


class _PendingEdit(NamedTuple):
    """An edit that its process must still acknowledge."""

    client: int
    notebook: int
    process: str | None


def _excuse_edits(pending_edits: dict[int, _PendingEdit], **fields: object) -> None:
    for edit_id, edit in list(pending_edits.items()):
        if fields.items() <= edit._asdict().items():
            del pending_edits[edit_id]


def summarize_trace(workload: str, seed: int, events: Iterable[Json], has_states: bool) -> Trace:
    """With `has_states`, the expected states come from applying the edits in trace order."""
    behavior, edit_count, is_recovery = None, 0, False
    pending_edits: dict[int, _PendingEdit] = {}
    # The pairs of a client and a notebook whose access is revoked.
    revoked: set[tuple[int, int]] = set()
    authors: set[tuple[int, int]] = set()
    readers: set[tuple[int, int]] = set()
    digests: dict[str, set[str]] = defaultdict(set)
    states: dict[str, set[str]] = defaultdict(set)
    notebooks: dict[str, Notebook] = defaultdict(dict)
    # The states before the probe's edit, once its phase has begun.
    settled_states: dict[str, str] | None = None
    probe_edits: set[int] = set()
    # Only the notebooks that the probe has edited may have another state after it.
    key_suffixes: dict[int, str] = defaultdict(str)
    for event in events:
        client = event["node"]["client"] if isinstance(event.get("node"), dict) else -1
        match event["event"]:
            case "edit":
                edit_count += 1
                membership = (client, event["notebook"])
                authors.add(membership)
                if settled_states is not None:
                    probe_edits.add(event["id"])
                    key_suffixes[event["notebook"]] = PROBE_KEY_SUFFIX
                if membership not in revoked:
                    pending_edits[event["id"]] = _PendingEdit(*membership, event.get("process"))
                if has_states:
                    [(kind, arguments)] = json.loads(event["edit"]).items()
                    apply_edit(notebooks[str(event["notebook"])], kind, arguments)
            case "acknowledged" if event["level"] == "backend":
                if not is_recovery or event["edit"] in probe_edits:
                    pending_edits.pop(event["edit"], None)
            case "access_changed" if client == -1 and event["is_member"]:
                revoked.discard((event["client"], event["notebook"]))
            case "step" if revocation := event["action"].get("revoke"):
                revoked.add((revocation["client"], revocation["notebook"]))
                _excuse_edits(
                    pending_edits, client=revocation["client"], notebook=revocation["notebook"]
                )
            case "started" | "closed" if not is_recovery or event["event"] == "closed":
                _excuse_edits(pending_edits, client=client, process=event.get("process"))
            case "evicted":
                _excuse_edits(pending_edits, client=client)
            case "phase" if event["name"] == "recovery":
                is_recovery = True
            case "phase" if event["name"] in (PROBE_PHASE, CLOSED_TAB_PHASE):
                settled_states = {
                    key: _hash_state(notebooks[key]) for key in {*digests, *notebooks}
                }
            case "digest":
                key_suffix = key_suffixes[event["notebook"]]
                digests[f"{event['notebook']}{key_suffix}"].add(event["digest"])
                readers.add((client, event["notebook"]))
            case "log" if has_states:
                record = json.loads(event["message"])
                if record["type"] == "behavior":
                    behavior = record["name"]
                else:
                    key_suffix = key_suffixes[record["notebook"]]
                    states[f"{record['notebook']}{key_suffix}"].add(_hash_state(record["state"]))
    expected_states = {
        key: _hash_state(notebooks[key.removesuffix(PROBE_KEY_SUFFIX)])
        for key in {*digests, *notebooks}
    } | (settled_states or {})
    return Trace(
        workload=workload,
        seed=seed,
        behavior=behavior,
        verdict=format_verdict(event["outcome"], event),
        trace_hash=event["trace_hash"],
        edit_count=edit_count,
        unacknowledged_edits=sorted(pending_edits),
        unread_authors=sorted({client for client, _ in authors - revoked - readers}),
        digests={key: sorted(values) for key, values in digests.items()},
        states={key: sorted(values) for key, values in states.items()},
        expected_states={key: [value] for key, value in expected_states.items() if has_states},
    )
