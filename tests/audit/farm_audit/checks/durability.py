"""Checks that what a client has seen saved stays saved."""

import math
from collections import defaultdict
from collections.abc import Iterator

from ..history import History, Json
from ..workloads import NONDETERMINISM, NONDETERMINISTIC_WORKLOADS
from .timeline import Timeline

OVERVIEW_METHODS = ("submit_campaign", "get_campaign", "cancel_campaign")
VERDICT_COUNTS = ("pass_count", "fail_count", "harness_error_count")
MONOTONIC_COUNTS = (*VERDICT_COUNTS, "seed_count", "verified_count", "shrunk_count", "result_count")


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
    # Each revision takes one seed from one of these.
    for name in ("pass_count", "fail_count", "shrunk_count"):
        values[name] += overview["revision"]
    values["revision"] = overview["revision"]
    values["verdict_count"] = sum(overview["counts"][name] for name in VERDICT_COUNTS)
    return values | {state: int(overview["state"] == state) for state in ("complete", "canceled")}


def check_counts(history: History) -> Iterator[str]:
    observations = defaultdict(list)
    workloads = history.get_workloads()
    for call in history.select_answered_calls(*OVERVIEW_METHODS):
        counts = call.answer["counts"]
        if sum(counts[name] for name in (*VERDICT_COUNTS, "pending_count")) != counts["seed_count"]:
            yield f"{call} returned counts that do not add up: {counts}"
        is_deterministic = workloads.get(call.answer["id"]) not in NONDETERMINISTIC_WORKLOADS
        if call.answer["revision"] and is_deterministic:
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
    """Relies on each campaign's verdicts being read by one thread, and so in order.

    `nondeterminism.check_revisions` covers the changes to nondeterminism.
    """
    saved: dict[int, dict[int, tuple[str, str, int]]] = defaultdict(dict)
    for call in history.select_answered_calls("list_verdicts"):
        verdicts = saved[call.arguments["campaign"]]
        for seed, verdict, trace_hash, execution_count in call.answer:
            earlier, current = verdicts.get(seed), (verdict, trace_hash, execution_count)
            is_same = earlier and earlier[:2] == current[:2] and earlier[2] <= execution_count
            is_revised = earlier and earlier[0] != verdict == NONDETERMINISM
            if earlier and not is_same and not is_revised:
                yield f"{call}: seed {seed} was {earlier}, is {current}"
            if verdict is not None:
                verdicts[seed] = current


def check_build_chunks(history: History) -> Iterator[str]:
    hashes: dict[tuple[str, int], str] = {}
    for call in history.select_answered_calls("get_build_chunk"):
        key = (call.arguments["build"], call.arguments["index"])
        if hashes.setdefault(key, call.answer) != call.answer:
            yield f"{call} returned other bytes than the first read"
