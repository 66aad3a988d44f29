"""Checks that verdicts are those of an undisturbed run, and that failures reproduce."""

from collections.abc import Iterator

from ..history import History


def check_baseline(history: History) -> Iterator[str]:
    """The baseline has no harness error, so this also rejects any that a fault caused."""
    submissions = history.get_submissions()
    for call in history.select_answered_calls("list_verdicts"):
        baseline = history.baseline[submissions[call.arguments["campaign"]].arguments["workload"]]
        for seed, verdict, trace_hash, _ in call.answer:
            if verdict is not None and (verdict, trace_hash) != baseline.get(seed):
                yield f"{call}: seed {seed} is {verdict, trace_hash}, expected {baseline.get(seed)}"


def check_execution_counts(history: History) -> Iterator[str]:
    submissions = history.get_submissions()
    for call in history.select_answered_calls("list_verdicts"):
        spec = submissions[call.arguments["campaign"]].arguments
        for seed, verdict, _, execution_count in call.answer:
            expected_count = spec["execution_count"] if verdict == "pass" else 2
            if verdict is not None and execution_count < expected_count:
                yield f"{call}: seed {seed} is {verdict} after {execution_count} executions"


def check_replays(history: History) -> Iterator[str]:
    if {replay.plan for replay in history.replays} != {"original", "shrunk"}:
        yield "the run did not replay both an original and a shrunk plan"
    for replay in history.replays:
        verdict, trace_hash = history.baseline["buggy"][replay.seed]
        if replay.exit_status != 1 or replay.replayed != replay.saved:
            yield f"{replay} did not reproduce"
        elif f"fail:{replay.saved[0]}" != verdict:
            yield f"{replay} has another oracle than the undisturbed run's {verdict}"
        elif replay.plan == "original" and replay.saved[1] != trace_hash:
            yield f"{replay} has another trace hash than the undisturbed run's {trace_hash}"


def check_shrinking(history: History) -> Iterator[str]:
    submissions = history.get_submissions()
    for call in history.select_answered_calls("list_failures", "get_campaign"):
        if call.method == "list_failures":
            for seed, verdict, oracle in call.answer:
                if oracle is not None and verdict != f"fail:{oracle}":
                    yield f"{call}: seed {seed} is {verdict}, but its shrunk plan fails {oracle}"
        elif call.answer["state"] == "complete" and call.answer["id"] in submissions:
            counts = call.answer["counts"]
            limit = submissions[call.answer["id"]].arguments["max_shrink_count"]
            expected_count = counts["fail_count"]
            if limit is not None:
                expected_count = min(expected_count, limit)
            if counts["shrunk_count"] != expected_count or counts["pending_shrink_count"]:
                yield f"{call}: complete with {counts}, expected {expected_count} shrunk failures"
