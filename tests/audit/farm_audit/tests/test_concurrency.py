"""Shows that the model of concurrent edits rejects wrong passes and wrong failures."""

import json

from ..checks import concurrency
from ..concurrent_traces import judge_trace
from ..engine.notebook import create_note
from ..history import Json
from .fixture import CheckTestCase
from .test_convergence import create_event


def create_edit(
    edit: int, client: int, kind: str, read: Json, known_ids: list[int], **arguments: Json
) -> list[Json]:
    """Returns an edit of note 1, its log record, and its `local` and `backend` acknowledgements."""
    content = json.dumps({kind: {"note": 1, **arguments}})
    record = {"type": "edit", "id": edit, "note": create_note("a") | read, "known_ids": known_ids}
    return [
        create_event("edit", client, id=edit, notebook=0, edit=content),
        create_event("log", client, message=json.dumps(record)),
        create_event("acknowledged", client, edit=edit, level="local"),
        create_event("acknowledged", client, edit=edit, level="backend"),
    ]


def create_read(client: int, fields: Json) -> Json:
    state = {} if fields is None else {"1": create_note("a") | fields}
    record = {"type": "state", "notebook": 0, "state": state}
    return create_event("log", client, message=json.dumps(record))


CREATION = create_edit(1, 0, "create_note", {}, [], title="a")
TITLE = create_edit(2, 1, "set_title", {}, [1], title="b")
TAG = create_edit(2, 1, "add_tag", {}, [1], tag="x")
TEXT = create_edit(2, 1, "insert_text", {}, [1], offset={"chars": 0}, text="2a 2b ")


class ConcurrencyTest(CheckTestCase):
    def list_accepted_outcomes(self, events: list[Json], fields: Json) -> list[str]:
        """`fields` are those of the final note that differ from its creation, or None."""
        outcomes = []
        for outcome in ("pass", "fail"):
            result = {"event": "result", "outcome": outcome}
            trace = [*CREATION, *events, create_read(0, fields), create_read(1, fields), result]
            self.history.judgments.append(judge_trace("process_altered_log", 9, trace))
            if not list(concurrency.check_judgments(self.history)):
                outcomes.append(outcome)
            self.history.judgments.pop()
        return outcomes

    def assert_states(self, events: list[Json], allowed: list[Json], forbidden: list[Json]) -> None:
        for outcome, states in (("pass", allowed), ("fail", forbidden)):
            for fields in states:
                self.assertEqual(self.list_accepted_outcomes(events, fields), [outcome], fields)

    def test_either_concurrent_title_wins(self) -> None:
        events = TITLE + create_edit(3, 2, "set_title", {}, [1], title="c")
        self.assert_states(events, [{"title": "b"}, {"title": "c"}], [{}, {"title": "d"}, None])

    def test_read_orders_titles(self) -> None:
        events = TITLE + create_edit(3, 2, "set_title", {"title": "b"}, [1, 2], title="c")
        self.assert_states(events, [{"title": "c"}], [{"title": "b"}, {}])

    def test_title_that_the_author_had_but_did_not_read_is_undecided(self) -> None:
        events = TITLE + create_edit(3, 2, "set_title", {}, [1], title="c")
        events += create_edit(4, 0, "set_title", {"title": "c"}, [1, 2, 3], title="d")
        self.assertEqual(self.list_accepted_outcomes(events, {"title": "b"}), ["pass", "fail"])

    def test_deletion_wins_over_a_concurrent_title(self) -> None:
        events = TITLE + create_edit(3, 2, "delete_note", {}, [1])
        self.assert_states(events, [None], [{"title": "b"}])

    def test_failure_after_the_edits_of_a_probe_needs_a_forbidden_state(self) -> None:
        settled = [*CREATION, create_read(0, {}), create_read(1, {})]
        probe = [{"event": "phase", "name": "recovery"}, *TITLE]
        forbidden_reads = [create_read(client, {}) for client in (0, 1)]
        allowed_reads = [create_read(client, {"title": "b"}) for client in (0, 1)]
        later_phase = {"event": "phase", "name": "fresh_start"}
        for workload, events, oracle, is_accepted in (
            ("process_altered_log", forbidden_reads, "durability", True),
            ("process_altered_log", allowed_reads, "durability", False),
            ("process_altered_log", allowed_reads[:1], "durability", False),
            ("process_altered_log", [], "durability", False),
            ("process_altered_log", forbidden_reads, "engine_error", False),
            ("process_altered_log", [later_phase, *forbidden_reads], "durability", False),
            ("process_none", forbidden_reads, "durability", False),
        ):
            result = {"event": "result", "outcome": "fail", "oracle": oracle}
            judgment = judge_trace(workload, 9, [*settled, *probe, *events, result])
            with self.subTest(workload=workload, events=events, oracle=oracle):
                self.assertEqual(bool(judgment.possible_violations), is_accepted)

    def test_tags(self) -> None:
        self.assert_states(TAG, [{"tags": ["x"]}], [{}, {"tags": ["x", "x"]}, {"tags": ["x", "y"]}])
        removal = create_edit(3, 2, "remove_tag", {"tags": ["x"]}, [1, 2], tag="x")
        self.assert_states(TAG + removal, [{}], [{"tags": ["x"]}])

    def test_concurrent_increments_add_up(self) -> None:
        events = create_edit(2, 1, "increment_counter", {}, [1], amount=1)
        events += create_edit(3, 2, "increment_counter", {}, [1], amount=4)
        self.assert_states(events, [{"counter": 5}], [{"counter": it} for it in (1, 4, 9, 21)])

    def test_concurrent_insertions_stay_between_their_neighbors(self) -> None:
        events = list(TEXT)
        for edit in (3, 4):
            arguments = {"offset": {"chars": 3}, "text": f"{edit}a "}
            events += create_edit(
                edit, edit, "insert_text", {"body": "2a 2b "}, [1, 2], **arguments
            )
        self.assert_states(
            events,
            [{"body": "2a 3a 4a 2b "}, {"body": "2a 4a 3a 2b "}],
            [{"body": it} for it in ("2a 3a 2b ", "2a 3a 2b 4a ", "2a 3a 3a 4a 2b ")],
        )

    def test_deleted_text(self) -> None:
        offsets = {"start": {"chars": 0}, "end": {"chars": 3}}
        events = TEXT + create_edit(3, 2, "delete_text", {"body": "2a 2b "}, [1, 2], **offsets)
        self.assert_states(events, [{"body": "2b "}], [{"body": "2a 2b "}, {}])

    def test_excuses(self) -> None:
        unacknowledged, local = TAG[:2], TAG[:3]
        crash, wipe, restore = (create_event(it, 1) for it in ("crashed", "wiped", "restored"))
        for events in ([*unacknowledged, crash], [*local, wipe], [*local, restore]):
            self.assert_states(events, [{}, {"tags": ["x"]}], [])
        for events in (
            unacknowledged,
            [*local, crash],
            [*TAG, wipe],
            [wipe, *local],
            [*local, create_event("wiped", 0)],
        ):
            self.assert_states(events, [{"tags": ["x"]}], [{}])

    def test_clients_differ(self) -> None:
        self.assert_states([create_read(2, None)], [], [{}])

    def test_run_without_a_forbidden_state(self) -> None:
        self.history.judgments.pop()
        self.assert_violation(concurrency.check_judgments, "forbade no final state")

    def test_run_without_concurrent_edits(self) -> None:
        self.history.judgments[0].concurrent_pair_count = 0
        self.assert_violation(concurrency.check_judgments, "no final state of concurrent edits")

    def test_host_without_a_verdict_on_the_farm(self) -> None:
        self.history.judgments[0].workload = "javascript_none"
        self.assert_violation(concurrency.check_host_coverage, "host javascript")
