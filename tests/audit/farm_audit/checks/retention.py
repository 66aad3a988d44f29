"""Checks the campaigns that the audit's retention policy selects against docs/farm/retention.md.

One thread reads all of them, so `History.expiry_calls` is in order.
"""

from collections import Counter, defaultdict
from collections.abc import Iterator
from dataclasses import replace

from ..history import Call, History, Json
from . import durability, reproduction

MIN_IDLE_SECONDS = 1
# This label says what the policy keeps of a campaign.
LABEL_KEY = "retention"
SUMMARY, NOTHING = "summary", "nothing"
UNDECIDED_STATUSES = ("no_reply", "not_leader", "unavailable")


def _select_expiring(history: History) -> History:
    return replace(history, calls=history.expiry_calls)


def _group_calls(history: History) -> Iterator[tuple[Call, list[Call]]]:
    """Yields the submission of each selected campaign, and the later calls with an outcome."""
    calls = defaultdict(list)
    for call in history.expiry_calls:
        if call.status not in UNDECIDED_STATUSES:
            calls[(call.arguments or {}).get("campaign")].append(call)
    for campaign, submission in _select_expiring(history).get_submissions().items():
        yield submission, calls[campaign]


def _shows_expiry(call: Call) -> bool:
    is_expired = call.status == "ok" and call.method == "get_campaign" and call.answer["is_expired"]
    return is_expired or call.status == "not_found"


def list_expired_campaigns(history: History) -> set[int]:
    return {call.arguments["campaign"] for call in history.expiry_calls if _shows_expiry(call)}


def check_selection(history: History) -> Iterator[str]:
    for call in history.select_answered_calls(*durability.OVERVIEW_METHODS):
        if call.answer["is_expired"]:
            yield f"{call} returned an expired campaign that no rule selects"
    acceptances = _select_expiring(history).select_answered_calls("accept_campaign")
    accepted_campaigns = {call.arguments["campaign"] for call in acceptances}
    for submission, calls in _group_calls(history):
        campaign = submission.answer["id"]
        keeps_summary = submission.arguments["labels"][LABEL_KEY] == SUMMARY
        if campaign in accepted_campaigns and any(map(_shows_expiry, calls)):
            yield f"the accepted campaign {campaign} has expired"
        if keeps_summary and any(call.status == "not_found" for call in calls):
            yield f"campaign {campaign} is deleted, although its rule keeps the summary"
    if history.is_local and not list_expired_campaigns(history):
        yield "no campaign has expired"


def check_timing(history: History) -> Iterator[str]:
    """Both rules start from the last read before the campaign's end, when it was not yet due."""
    for submission, calls in _group_calls(history):
        reads = [call for call in calls if call.method == "get_campaign" and call.status == "ok"]
        unfinished_at = max(
            (call.start for call in (submission, *reads) if call.answer["state"] != "complete"),
            default=0,
        )
        expiry = next(filter(_shows_expiry, calls), None)
        if not expiry:
            continue
        if expiry.end < unfinished_at + MIN_IDLE_SECONDS * 1_000_000:
            yield f"{expiry}: the campaign expired within min_idle_time of its end"
        for fault in history.faults:
            if fault.minority_nodes and fault.start < unfinished_at and expiry.end < fault.end:
                yield f"{expiry}: the campaign expired while a node was unreachable: {fault}"


def check_remainders(history: History) -> Iterator[str]:
    expiring = _select_expiring(history)
    yield from durability.check_counts(expiring)
    yield from reproduction.check_baseline(expiring)
    yield from reproduction.check_shrinking(expiring)
    for submission, calls in _group_calls(history):
        spec = submission.arguments
        seeds = range(spec["first_seed"], spec["first_seed"] + spec["seed_count"])
        baseline = history.baseline[spec["workload"]]
        counts = Counter(f"{baseline[seed][0].split(':')[0]}_count" for seed in seeds)
        first_answers: dict[tuple[str, str], Json] = {}
        has_expired = False
        for call in calls:
            has_expired |= _shows_expiry(call)
            if has_expired and call.status != "not_found":
                key = (call.method, call.arguments.get("problem"))
                if first_answers.setdefault(key, call.answer) != call.answer:
                    yield f"{call}: the expired campaign has changed to {call.answer}"
                yield from (f"{call} {text}" for text in _check_expired_read(call, counts))
            elif call.method == "list_verdicts" and call.status == "ok":
                decided_seeds = [seed for seed, verdict, _, _ in call.answer if verdict]
                if decided_seeds != list(seeds):
                    yield f"{call} lacks verdicts of a complete campaign: {call.answer}"


def _check_expired_read(call: Call, expected_counts: Counter[str]) -> Iterator[str]:
    expected_status = "invalid_request" if call.method == "list_verdicts" else "ok"
    if call.method != "accept_campaign" and call.status != expected_status:
        yield f"got {call.status} for an expired campaign, expected {expected_status}"
    elif call.method == "get_campaign":
        if not call.answer["is_expired"] or call.answer["state"] != "complete":
            yield f"returned {call.answer}, expected a complete and expired campaign"
        yield from _compare_counts(call.answer["counts"], expected_counts)
    elif call.method == "get_summary" and not call.answer["summary"]:
        yield "returned no summary of an expired campaign"
    elif call.method == "get_summary":
        summary = call.answer["summary"]
        yield from _compare_counts(summary["counts"], expected_counts)
        # Only a shrunk failure is certain to have a problem.
        classified_count = sum(problem["failure_count"] for problem in summary["problems"])
        shrunk_count, fail_count = summary["counts"]["shrunk_count"], expected_counts["fail_count"]
        has_all_failures = summary["unclassified_count"] + shrunk_count == fail_count
        if not has_all_failures or not shrunk_count <= classified_count <= fail_count:
            yield f"returned problems that do not add up to the failures: {summary}"


def _compare_counts(counts: Json, expected_counts: Counter[str]) -> Iterator[str]:
    if any(counts[name] != expected_counts[name] for name in durability.VERDICT_COUNTS):
        yield f"returned {counts}, but an undisturbed run has {dict(expected_counts)}"
