"""Shows that doctored traces of a passing seed are rejected."""

import json

from ..checks import convergence
from ..engine.notebook import create_note
from ..history import Json
from ..traces import CLOSED_TAB_PHASE, PROBE_PHASE, summarize_trace
from .fixture import CheckTestCase


def create_event(event: str, client: int = 0, **fields: Json) -> Json:
    return {"event": event, "node": {"client": client}, **fields}


def create_read(client: int, title: str = "second", digest: str = "digest") -> list[Json]:
    record = {"type": "state", "notebook": 0, "state": {"1": create_note(title)}}
    return [
        create_event("log", client, message=json.dumps(record)),
        create_event("digest", client, notebook=0, digest=digest),
    ]


def create_edit(edit: int, kind: str, title: str) -> list[Json]:
    content = json.dumps({kind: {"note": 1, "title": title}})
    return [
        create_event("edit", id=edit, notebook=0, edit=content),
        create_event("acknowledged", edit=edit, level="backend"),
    ]


EDITS = create_edit(1, "create_note", "first") + create_edit(2, "set_title", "second")
READS = create_read(0) + create_read(1)
RECOVERY = [create_event("phase", name="recovery"), create_event("started")]


class ConvergenceTest(CheckTestCase):
    def set_trace(self, events: list[Json], behavior: str = "correct") -> None:
        log = create_event("log", message=json.dumps({"type": "behavior", "name": behavior}))
        result = {"event": "result", "outcome": "pass", "oracle": None, "trace_hash": "aa"}
        self.history.traces[0] = summarize_trace("mutated", 7, [log, *events, result], True)

    def test_correct_trace(self) -> None:
        self.set_trace(EDITS + READS + RECOVERY + READS)
        self.assert_no_violation()

    def test_different_digests(self) -> None:
        self.set_trace(EDITS + READS + RECOVERY + create_read(2, digest="other"))
        self.assert_violation(convergence.check_traces, "has the digests")

    def test_equal_digests_of_different_states(self) -> None:
        self.set_trace(EDITS + READS + create_read(2, title="first"))
        self.assert_violation(convergence.check_traces, "passed, but the states")

    def test_all_clients_lost_an_acknowledged_edit(self) -> None:
        self.set_trace(EDITS + create_read(0, title="first") + create_read(1, title="first"))
        self.assert_violation(convergence.check_traces, "passed, but the states")

    def test_unacknowledged_edit(self) -> None:
        self.set_trace([*EDITS[:-1], create_event("started"), *READS])
        self.assert_no_violation()
        self.set_trace(EDITS[:-1] + READS + RECOVERY)
        self.assert_violation(convergence.check_traces, "edits [2] were not acknowledged")

    def test_edit_of_the_probe_is_acknowledged_and_changes_only_later_states(self) -> None:
        settled = [*EDITS, *READS, *RECOVERY, create_event("phase", name=PROBE_PHASE)]
        edit = create_edit(3, "set_title", "third")
        self.set_trace(settled + edit)
        self.assert_no_violation()
        self.set_trace(settled + edit + create_read(0, title="third", digest="other"))
        self.assert_no_violation()
        self.set_trace(settled + edit + READS)
        self.assert_violation(convergence.check_traces, "passed, but the states")
        self.set_trace(settled + edit[:1])
        self.assert_violation(convergence.check_traces, "edits [3] were not acknowledged")

    def test_probe_changes_no_other_notebook(self) -> None:
        reads = [create_event("digest", notebook=1, digest=digest) for digest in ("a", "b")]
        probe = [create_event("phase", name=PROBE_PHASE), *create_edit(3, "set_title", "third")]
        self.set_trace([*EDITS, *READS, reads[0], *RECOVERY, *probe, reads[1]])
        self.assert_violation(convergence.check_traces, "digests")

    def test_edit_of_a_closed_tab_needs_no_acknowledgement_but_must_be_shown(self) -> None:
        settled = [*EDITS, *READS, *RECOVERY, create_event("phase", name=CLOSED_TAB_PHASE)]
        edit = create_edit(3, "set_title", "third")[0]
        closed = [*settled, edit, edit | {"event": "closed"}]
        self.set_trace(closed + create_read(0, title="third", digest="other"))
        self.assert_no_violation()
        self.set_trace(closed + READS)
        self.assert_violation(convergence.check_traces, "passed, but the states")

    def test_author_was_not_read(self) -> None:
        self.set_trace(EDITS + create_read(1))
        self.assert_violation(convergence.check_traces, "clients [0] have no digest")

    def test_only_a_client_without_access_need_not_be_read(self) -> None:
        membership = {"client": 0, "notebook": 0}
        events = [*EDITS[:-1], create_event("step", action={"revoke": membership})]
        self.set_trace(events + create_read(1))
        self.assert_no_violation()
        grant = {"event": "access_changed", "node": "backend", "is_member": True, **membership}
        self.set_trace([*events, grant, *READS[2:]])
        self.assert_violation(convergence.check_traces, "clients [0] have no digest")

    def test_start_of_another_tab_excuses_no_edit(self) -> None:
        self.set_trace([*EDITS[:-1], create_event("started", process="tab-1"), *READS])
        self.assert_violation(convergence.check_traces, "edits [2] were not acknowledged")

    def test_eviction_excuses_only_earlier_edits_of_its_client(self) -> None:
        self.set_trace([*EDITS[:-1], create_event("evicted"), *READS])
        self.assert_no_violation()
        self.set_trace([*EDITS[:-1], create_event("evicted", client=1), *READS])
        self.assert_violation(convergence.check_traces, "edits [2] were not acknowledged")
        self.set_trace([create_event("evicted"), *EDITS[:-1], *READS])
        self.assert_violation(convergence.check_traces, "edits [2] were not acknowledged")

    def test_eviction_excuses_no_loss_of_an_acknowledged_edit(self) -> None:
        reads = create_read(0, title="first") + create_read(1, title="first")
        self.set_trace([*EDITS, create_event("evicted"), *reads])
        self.assert_violation(convergence.check_traces, "passed, but the states")

    def test_no_edit(self) -> None:
        self.set_trace([])
        self.assert_violation(convergence.check_traces, "no edit ran")

    def test_crash_passes(self) -> None:
        self.set_trace(EDITS + READS, behavior="exit")
        self.assert_violation(convergence.check_traces, "crashed, but is pass")

    def test_correct_state_fails(self) -> None:
        self.history.traces[1].states = self.history.traces[1].expected_states
        self.assert_violation(convergence.check_traces, "converged to the expected state")

    def test_trace_differs_from_the_run(self) -> None:
        self.history.traces[0].trace_hash = "ff"
        self.assert_violation(convergence.check_traces, "in a trace")

    def test_no_failure_was_traced(self) -> None:
        self.history.traces.pop()
        self.assert_violation(convergence.check_traces, "did not trace")

    def test_trapped_engine_passes(self) -> None:
        self.history.baseline["trapped"] = {7: ("pass", "aa")}
        self.assert_violation(convergence.check_documented_verdicts, "workload trapped is pass")

    def test_oracle_never_fails(self) -> None:
        del self.history.baseline["contained"]
        self.assert_violation(convergence.check_documented_verdicts, "fail:recovery")
