"""Checks revocations and restores."""

import math
from collections import defaultdict
from collections.abc import Callable, Iterator
from dataclasses import replace

from ..history import Call, History, Restore

REFUSALS = ("no_reply", "permission_denied", "unavailable")


def check_revocations(history: History) -> Iterator[str]:
    times: dict[tuple[str, int], float] = defaultdict(lambda: math.inf)
    for revocation in history.revocations:
        for node in revocation.nodes:
            key = (revocation.identity, node)
            times[key] = min(times[key], revocation.time)
    untested = set(times)
    if not untested:
        yield "the run has no revocation"
    for call in history.credential_calls:
        if call.start > times[call.team, call.node]:
            untested.discard((call.team, call.node))
            if call.status not in REFUSALS:
                yield f"{call} got {call.status} with a revoked certificate"
    for identity, node in sorted(untested):
        yield f"the revoked certificate of {identity} was never sent to node {node}"


def _get_campaign(call: Call) -> int | None:
    campaign: int | None = (call.arguments or {}).get("campaign")
    return campaign


def _select_epoch(history: History, start: float, end: float) -> History:
    """Keeps the interval's events, without those about a campaign from outside it."""
    calls = [call for call in history.calls if start < call.start and call.end < end]
    campaigns = {None, *replace(history, calls=calls).get_submissions()}
    return replace(
        history,
        calls=[call for call in calls if _get_campaign(call) in campaigns],
        exchanges=[item for item in history.exchanges or [] if start < item.start < end],
    )


def check_each_epoch(check: Callable[[History], Iterator[str]], history: History) -> Iterator[str]:
    """Applies `check` to the history before the first restore, and to that after each."""
    starts = [-math.inf, *(restore.end for restore in history.restores)]
    ends = [*(restore.start for restore in history.restores), math.inf]
    for start, end in zip(starts, ends, strict=True):
        yield from check(_select_epoch(history, start, end))


def check_restores(history: History) -> Iterator[str]:
    if not history.restores:
        yield "the run has no restore"
    for restore in history.restores:
        yield from _check_restored_campaigns(history, restore)
        yield from _check_restored_verdicts(history, restore)


def _check_restored_campaigns(history: History, restore: Restore) -> Iterator[str]:
    """A campaign that was submitted or deleted during the backup may be on either side of it."""
    first_attempts: dict[str, int] = {}
    for call in history.calls:
        if call.method == "submit_campaign":
            first_attempts.setdefault(call.arguments["name"], call.start)
    deletion_starts = history.get_first_request_times("delete_campaign")
    expected_statuses: dict[int | None, str] = {}
    for campaign, call in history.get_submissions().items():
        is_retained = deletion_starts.get(campaign, math.inf) > restore.backup_end
        if call.end < restore.backup_start and is_retained:
            expected_statuses[campaign] = "ok"
        elif restore.backup_end < first_attempts[call.arguments["name"]] < restore.start:
            expected_statuses[campaign] = "not_found"
    for call in history.select_answered_calls("delete_campaign"):
        if call.end < restore.backup_start:
            expected_statuses[call.arguments["campaign"]] = "not_found"
    untested = {"ok", "not_found"}
    for call in history.calls:
        expected = expected_statuses.get(_get_campaign(call))
        if expected and call.start > restore.end and call.status in ("ok", "not_found"):
            untested.discard(expected)
            if call.status != expected:
                yield f"{call} got {call.status} after the restore, expected {expected}"
    for status in sorted(untested):
        yield f"no request after the restore was expected to get {status}"


def _check_restored_verdicts(history: History, restore: Restore) -> Iterator[str]:
    saved: dict[tuple[int, int], tuple[str, str]] = {}
    for call in history.select_answered_calls("list_verdicts"):
        for seed, verdict, trace_hash, _ in call.answer:
            key, current = (call.arguments["campaign"], seed), (verdict, trace_hash)
            if verdict is not None and call.end < restore.backup_start:
                saved[key] = current
            elif call.start > restore.end and saved.get(key, current) != current:
                yield f"{call}: seed {seed} was {saved[key]} before the backup, is {current}"
