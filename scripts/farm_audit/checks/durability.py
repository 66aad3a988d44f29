"""Checks that what a client has seen saved stays saved."""

import math
from collections import defaultdict
from collections.abc import Iterator

from ..history import History, Json
from .timeline import Timeline

OVERVIEW_METHODS = ("submit_campaign", "get_campaign", "cancel_campaign")
VERDICT_COUNTS = ("pass_count", "fail_count", "harness_error_count")
MONOTONIC_COUNTS = (*VERDICT_COUNTS, "verified_count", "shrunk_count", "result_count")


def check_campaign_existence(history: History) -> Iterator[str]:
    submissions = history.get_submissions()
    deletion_starts = history.get_first_request_times("delete_campaign")
    deletion_ends = {
        call.arguments["campaign"]: call.end
        for call in history.select_answered_calls("delete_campaign")
    }
    for call in history.calls:
        campaign = (call.arguments or {}).get("campaign", -1)
        submission = submissions.get(campaign)
        if not submission or submission.team != call.team or call.start < submission.end:
            continue
        if call.status == "not_found" and call.end < deletion_starts.get(campaign, math.inf):
            yield f"{call} did not find a confirmed campaign"
        if call.status == "ok" and call.start > deletion_ends.get(campaign, math.inf):
            yield f"{call} found a deleted campaign"


def _get_monotonic_values(overview: Json) -> dict[str, int]:
    values = {name: overview["counts"][name] for name in MONOTONIC_COUNTS}
    return values | {state: int(overview["state"] == state) for state in ("complete", "canceled")}


def check_counts(history: History) -> Iterator[str]:
    observations = defaultdict(list)
    for call in history.select_answered_calls(*OVERVIEW_METHODS):
        counts = call.answer["counts"]
        if sum(counts[name] for name in (*VERDICT_COUNTS, "pending_count")) != counts["seed_count"]:
            yield f"{call} returned counts that do not add up: {counts}"
        if call.answer["revision"]:
            yield f"{call} returned revision {call.answer['revision']} for a deterministic engine"
        values = _get_monotonic_values(call.answer)
        observations[call.answer["id"]].append((call.start, call.end, values))
    for campaign, reads in observations.items():
        for name in reads[0][2]:
            timeline = Timeline((end, values[name]) for _, end, values in reads)
            for start, _, values in reads:
                if values[name] < (earlier := timeline.get_maximum_before(start)):
                    change = f"{name} fell from {earlier} to {values[name]}"
                    yield f"campaign {campaign}: {change} ({start})"


def check_verdict_stability(history: History) -> Iterator[str]:
    """Relies on each campaign's verdicts being read by one thread, and so in order."""
    saved: dict[int, dict[int, tuple[str, str, int]]] = defaultdict(dict)
    for call in history.select_answered_calls("list_verdicts"):
        verdicts = saved[call.arguments["campaign"]]
        for seed, verdict, trace_hash, execution_count in call.answer:
            earlier, current = verdicts.get(seed), (verdict, trace_hash, execution_count)
            if earlier and (earlier[:2] != current[:2] or earlier[2] > execution_count):
                yield f"{call}: seed {seed} was {earlier}, is {current}"
            if verdict is not None:
                verdicts[seed] = current
