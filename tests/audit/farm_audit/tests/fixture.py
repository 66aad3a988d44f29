"""A correct history, and the base class of the tests that doctor it."""

import unittest
from collections.abc import Callable, Iterator
from dataclasses import replace

from ..checks import CHECKS
from ..checks.convergence import FAILURES
from ..history import (
    Call,
    Exchange,
    Export,
    Fault,
    History,
    Json,
    Judgment,
    Probe,
    Replay,
    Result,
    Trace,
)

Check = Callable[[History], Iterator[str]]
CAMPAIGN = {"campaign": 1}
PAGE = {"campaign": 1, "first": "0"}
SPEC = {
    "key": "key",
    "name": "buggy key",
    "workload": "buggy",
    "first_seed": 7,
    "seed_count": 2,
    "execution_count": 2,
    "max_shrink_count": None,
    # The calls are 100 µs apart.
    "duration_millis": 0.2,
    "labels": {},
}
PASSED = [7, "pass", "aa", 2]
FAILED = [8, "fail:model", "bb", 2]
PENDING = [8, None, None, 0]
PROBE_TOPICS = (
    "roles",
    "limits",
    "commands",
    "resends",
    "stops",
    "builds",
    "tasks",
    "scheduling",
    "drains",
)
EXPIRED_AT = 2_000_000


def create_overview(state: str = "complete", **changed_counts: int) -> Json:
    counts = {
        "seed_count": 2,
        "pass_count": 1,
        "fail_count": 1,
        "harness_error_count": 0,
        "pending_count": 0,
        "verified_count": 2,
        "shrunk_count": 1,
        "pending_shrink_count": 0,
        "result_count": 4,
    }
    if state == "queued":
        counts = dict.fromkeys(counts, 0) | {"seed_count": 2, "pending_count": 2}
    counts |= changed_counts
    return {
        "id": 1,
        "team": "audit-1",
        "state": state,
        "revision": 0,
        "counts": counts,
        "is_expired": False,
    }


EXPIRED_OVERVIEW = create_overview() | {"is_expired": True}
SUMMARY = {
    "counts": create_overview()["counts"],
    "problems": [{"id": "problem", "failure_count": 1}],
    "unclassified_count": 0,
}


def create_trace() -> Trace:
    states = {"0": ["state"]}
    return Trace(
        "mutated", 7, "correct", "pass", "aa", 1, [], [], {"0": ["digest"]}, states, states
    )


def create_export() -> Export:
    summary = create_overview()["counts"] | {"complete": True}
    return Export("run", "buggy", 7, 2, False, 1, summary, [PASSED[:3], FAILED[:3]], [8], [])


class Scenario:
    """A correct history of one campaign, to which a test appends calls."""

    def __init__(self) -> None:
        self.calls: list[Call] = []
        results = [Result(1, 7, key, "pass", "aa") for key in "ab"]
        results += [Result(1, 8, key, "fail:model", "bb") for key in "cd"]
        self.exchanges = [
            Exchange("worker", 110, None, None, results),
            Exchange("worker", 120, 130, [1, 5], results),
        ]
        self.history = History(
            calls=self.calls,
            faults=[Fault("isolate_minority", ["store-2"], 150, 10_000, [2], False)],
            replays=[
                Replay(1, 8, "original", 1, ["model", "bb"], ["model", "bb"]),
                Replay(1, 8, "shrunk", 1, ["model", "cc"], ["model", "cc"]),
            ],
            exchanges=self.exchanges,
            baseline={
                "buggy": {7: ("pass", "aa"), 8: ("fail:model", "bb")},
                "mutated": {7: ("pass", "aa"), 8: ("fail:model", "bb")},
                "contained": {seed: (verdict, "cc") for seed, verdict in enumerate(FAILURES)},
            },
            is_local=True,
            probes=[Probe(topic, "probe", [0], 0) for topic in PROBE_TOPICS],
            traces=[
                create_trace(),
                replace(
                    create_trace(),
                    seed=8,
                    behavior="invent_note",
                    verdict="fail:model",
                    trace_hash="bb",
                    states={"0": ["wrong"]},
                ),
            ],
            judgments=[
                Judgment("buggy", 7, "pass", [], [], 1, 0),
                Judgment("buggy", 8, "fail:model", ["wrong"], ["wrong"], 1, 0),
            ],
            exports=[create_export()],
        )
        self.add_call("submit_campaign", SPEC, create_overview("queued"), log_id=[1, 2])
        self.add_call("list_verdicts", PAGE, [[7, None, None, 0], PENDING], log_id=[1, 2])
        self.add_call("get_campaign", CAMPAIGN, create_overview())
        self.add_call("list_verdicts", PAGE, [PASSED, FAILED])
        self.add_call("list_failures", PAGE, [[8, "fail:model", "model"]])
        self.add_call("list_campaigns", {"first": 0}, [[1, "buggy key"]])
        flood = SPEC | {"key": "flood", "name": "slow flood"}
        self.add_call("submit_campaign", flood, None, team="audit-flood", status="refused")
        spec = SPEC | {"labels": {"retention": "summary"}}
        self.add_expiry_call("submit_campaign", spec, create_overview("queued"))
        self.add_expiry_call("list_verdicts", PAGE, [PASSED, FAILED])
        self.add_expiry_call("get_campaign", CAMPAIGN, EXPIRED_OVERVIEW)
        self.add_expiry_call("list_verdicts", PAGE, None, "invalid_request")
        self.add_expiry_call("get_summary", CAMPAIGN, {"summary": SUMMARY})
        self.add_expiry_call("get_problem_example", CAMPAIGN | {"problem": "problem"}, "example")

    def add_expiry_call(
        self, method: str, arguments: Json, answer: Json, status: str = "ok"
    ) -> None:
        """The first two calls precede `EXPIRED_AT`."""
        index = len(self.history.expiry_calls)
        start = 100 * index + (EXPIRED_AT if index > 1 else 0)
        call = Call("audit-1", 1, method, arguments, start, start + 50, status, [1, 5], answer)
        self.history.expiry_calls.append(call)

    def add_call(self, method: str, arguments: Json, answer: Json, **fields: Json) -> None:
        start = 100 * len(self.calls)
        call = Call("audit-1", 1, method, arguments, start, start + 50, "ok", [1, 5], answer)
        self.calls.append(replace(call, **fields))


class CheckTestCase(unittest.TestCase):
    checks = CHECKS

    def setUp(self) -> None:
        self.scenario = Scenario()
        self.history = self.scenario.history
        self.add_call = self.scenario.add_call

    def assert_violation(self, check: Check, expected_text: str) -> None:
        self.assertIn(check, self.checks.values())
        self.assertIn(expected_text, "\n".join(check(self.history)))

    def assert_no_violation(self) -> None:
        self.assertEqual(
            [text for check in self.checks.values() for text in check(self.history)], []
        )
