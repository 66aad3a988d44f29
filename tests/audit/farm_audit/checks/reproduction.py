"""Checks that verdicts are those of an undisturbed run, and that failures reproduce."""

from collections.abc import Iterator

from ..history import History
from ..workloads import NONDETERMINISM, NONDETERMINISTIC_WORKLOADS

# These verdicts rest on failed attempts, and on no result.
ATTEMPT_VERDICTS = ("harness_error:attempts_exhausted", "harness_error:handler_timeout")
# A few dozen. No bug of the workloads needs a count of edits.
MAX_SHRUNK_STEP_COUNT = 48


def check_baseline(history: History) -> Iterator[str]:
    """This also rejects any harness error that a fault caused."""
    workloads = history.get_workloads()
    for call in history.select_answered_calls("list_verdicts"):
        if (workload := workloads[call.arguments["campaign"]]) in NONDETERMINISTIC_WORKLOADS:
            continue
        baseline = history.baseline[workload]
        for seed, verdict, trace_hash, _ in call.answer:
            if verdict is not None and (verdict, trace_hash) != baseline.get(seed):
                yield f"{call}: seed {seed} is {verdict, trace_hash}, expected {baseline.get(seed)}"


def get_required_result_count(outcome: str, execution_count: int) -> int:
    """Returns how many results with `outcome` decide a seed of a campaign's `execution_count`."""
    if outcome in ATTEMPT_VERDICTS:
        return 0
    return {"pass": execution_count, NONDETERMINISM: 1}.get(outcome, 2)


def check_execution_counts(history: History) -> Iterator[str]:
    submissions = history.get_submissions()
    for call in history.select_answered_calls("list_verdicts"):
        spec = submissions[call.arguments["campaign"]].arguments
        for seed, verdict, _, execution_count in call.answer:
            expected_count = get_required_result_count(verdict, spec["execution_count"])
            # Another campaign's result can make a seed without results nondeterministic.
            if verdict == NONDETERMINISM and spec["workload"] in NONDETERMINISTIC_WORKLOADS:
                continue
            if verdict is not None and execution_count < expected_count:
                yield f"{call}: seed {seed} is {verdict} after {execution_count} executions"


def check_replays(history: History) -> Iterator[str]:
    if {replay.plan for replay in history.replays} != {"original", "shrunk"}:
        yield "the run did not replay both an original and a shrunk plan"
    workloads = history.get_workloads()
    for replay in history.replays:
        if workloads[replay.campaign] in NONDETERMINISTIC_WORKLOADS:
            if replay.exit_status != (1 if replay.replayed == replay.saved else 3):
                yield f"{replay} neither reproduced nor reported nondeterminism"
            continue
        verdict, trace_hash = history.baseline[workloads[replay.campaign]][replay.seed]
        if replay.exit_status != 1 or replay.replayed != replay.saved:
            yield f"{replay} did not reproduce"
        elif f"fail:{replay.saved[0]}" != verdict:
            yield f"{replay} has another oracle than the undisturbed run's {verdict}"
        elif replay.plan == "original" and replay.saved[1] != trace_hash:
            yield f"{replay} has another trace hash than the undisturbed run's {trace_hash}"


def check_shrunk_plans(history: History) -> Iterator[str]:
    workloads = history.get_workloads()
    for replay in history.replays:
        if workloads[replay.campaign] in NONDETERMINISTIC_WORKLOADS:
            continue
        if len(set(replay.kinds)) > 1:
            yield f"{replay} has another failure kind than its seed"
        if replay.step_count > MAX_SHRUNK_STEP_COUNT:
            yield f"{replay} has more than {MAX_SHRUNK_STEP_COUNT} steps"


def check_shrinking(history: History) -> Iterator[str]:
    submissions = history.get_submissions()
    for call in history.select_answered_calls("list_failures", "get_campaign"):
        if call.method == "list_failures":
            for seed, verdict, oracle in call.answer:
                if oracle is not None and verdict not in (f"fail:{oracle}", NONDETERMINISM):
                    yield f"{call}: seed {seed} is {verdict}, but its shrunk plan fails {oracle}"
        elif call.answer["state"] == "complete" and call.answer["id"] in submissions:
            counts = call.answer["counts"]
            limit = submissions[call.answer["id"]].arguments["max_shrink_count"]
            expected_count = counts["fail_count"]
            if limit is not None:
                expected_count = min(expected_count, limit)
            # A failure that is revised to nondeterminism may have used a shrink task.
            lowest_count = expected_count - call.answer["revision"]
            highest_count = expected_count + call.answer["revision"]
            is_expected = lowest_count <= counts["shrunk_count"] <= highest_count
            if not is_expected or counts["pending_shrink_count"]:
                yield f"{call}: complete with {counts}, expected {expected_count} shrunk failures"
