"""Checks the campaigns of engines whose executions differ."""

import math
from collections import Counter, defaultdict
from collections.abc import Iterator

from ..history import Call, History
from ..workloads import NONDETERMINISM, NONDETERMINISTIC_WORKLOADS


def _select_pages(history: History) -> Iterator[tuple[Call, Call]]:
    """Yields each page of verdicts of a nondeterministic workload, with its submission."""
    submissions = history.get_submissions()
    for call in history.select_answered_calls("list_verdicts"):
        submission = submissions[call.arguments["campaign"]]
        if submission.arguments["workload"] in NONDETERMINISTIC_WORKLOADS:
            yield call, submission


def check_verdicts(history: History) -> Iterator[str]:
    for call, submission in _select_pages(history):
        expected = [None, NONDETERMINISM]
        if submission.arguments["workload"] == "flaky":
            expected += ["pass", "fail:durability"]
        elif submission.arguments["execution_count"] == 1:
            expected += ["pass"]
        for seed, verdict, _, _ in call.answer:
            if verdict not in expected:
                yield f"{call}: seed {seed} is {verdict}, expected one of {expected}"


def check_agreement(history: History) -> Iterator[str]:
    """Once a retained campaign has shown a verdict, no other shows a different result."""
    deletions = history.get_first_request_times("delete_campaign")
    # Workload and seed to the first read of each campaign's verdict and trace hash.
    reads: dict[tuple[str, int], dict[tuple[int, str, str], Call]] = defaultdict(dict)
    for call, submission in _select_pages(history):
        campaign = call.arguments["campaign"]
        for seed, verdict, trace_hash, _ in call.answer:
            if verdict in (None, NONDETERMINISM):
                continue
            earlier_reads = reads[submission.arguments["workload"], seed]
            for (other, *result), earlier in earlier_reads.items():
                is_retained = call.end < deletions.get(other, math.inf)
                if result != [verdict, trace_hash] and earlier.end < call.start and is_retained:
                    yield f"{call}: seed {seed} is {verdict, trace_hash}, but {result} in {other}"
            earlier_reads.setdefault((campaign, verdict, trace_hash), call)


def check_revisions(history: History) -> Iterator[str]:
    """Relies on each campaign's last verdict pages having the revision of its last overview."""
    decided_seeds: set[tuple[int, int]] = set()
    change_counts: Counter[int] = Counter()
    revisions: dict[int, int] = {}
    for call in history.select_answered_calls("list_verdicts", "get_campaign"):
        campaign = call.arguments["campaign"]
        if call.method == "get_campaign":
            revisions[campaign] = max(revisions.get(campaign, 0), call.answer["revision"])
            if call.answer["revision"] > call.answer["counts"]["harness_error_count"]:
                yield f"{call}: revision {call.answer['revision']} exceeds the harness errors"
            continue
        for seed, verdict, _, _ in call.answer:
            if verdict == NONDETERMINISM and (campaign, seed) in decided_seeds:
                decided_seeds.remove((campaign, seed))
                change_counts[campaign] += 1
            elif verdict not in (None, NONDETERMINISM):
                decided_seeds.add((campaign, seed))
    for campaign, count in change_counts.items():
        if (revision := revisions.get(campaign, 0)) < count:
            yield f"campaign {campaign} has revision {revision} after {count} changed verdicts"
