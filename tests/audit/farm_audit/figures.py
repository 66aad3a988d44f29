"""Summarizes the load, the faults and the latencies. No figure affects the exit status."""

import bisect
import math
from collections import Counter, defaultdict
from collections.abc import Iterator

from .checks.admission import FLOODING_TEAM
from .checks.retention import list_expired_campaigns
from .history import History
from .resends import find_ambiguous_campaigns


def format_figures(history: History) -> Iterator[str]:
    submissions = history.get_submissions().values()
    seed_count = sum(call.arguments["seed_count"] for call in submissions)
    yield f"campaigns: {len(submissions)}, seeds: {seed_count}, replays: {len(history.replays)}"
    workloads = Counter(call.arguments["workload"] for call in submissions)
    yield f"campaigns of each workload: {dict(workloads)}"
    revisions = {
        call.answer["id"]: call.answer["revision"]
        for call in history.select_answered_calls("get_campaign")
    }
    yield f"verdicts revised to nondeterminism: {sum(revisions.values())}"
    final_counts = {
        call.answer["id"]: call.answer["counts"]["seed_count"]
        for call in history.select_answered_calls("get_campaign")
    }
    appended_counts = [
        final_counts.get(call.answer["id"], 0) - call.arguments["seed_count"]
        for call in submissions
        if call.arguments["duration_millis"]
    ]
    yield f"seeds appended to {len(appended_counts)} campaigns: {sum(appended_counts)}"
    yield f"expired campaigns: {len(list_expired_campaigns(history))}"
    yield f"traces: {dict(Counter(trace.verdict for trace in history.traces))}"
    yield from _format_judgments(history)
    if step_counts := sorted(replay.step_count for replay in history.replays if replay.step_count):
        median = step_counts[len(step_counts) // 2]
        yield f"steps of {len(step_counts)} shrunk plans: median {median}, max {step_counts[-1]}"
    statuses = Counter(export.exit_status for export in history.exports)
    yield f"output directories by exit status: {dict(sorted(statuses.items()))}"
    yield f"faults: {len(history.faults)} of {len({item.kind for item in history.faults})} kinds"
    yield f"probes: {dict(Counter(probe.topic for probe in history.probes))}"
    yield f"requests: {dict(Counter(call.status for call in history.calls))}"
    if history.revocations:
        identity_count = len({revocation.identity for revocation in history.revocations})
        statuses_by_name = dict(Counter(call.status for call in history.credential_calls))
        yield f"revoked certificates: {identity_count}, their requests: {statuses_by_name}"
    if history.exchanges is None:
        yield "no worker history files: worker records were not checked"
    else:
        result_count = sum(len(exchange.results) for exchange in history.exchanges)
        yield f"worker exchanges: {len(history.exchanges)}, results sent: {result_count}"
        is_resent = any(probe.topic == "resends" for probe in history.probes)
        yield (
            f"campaigns with unconfirmed results: {len(find_ambiguous_campaigns(history))}; "
            f"confirmed results were {'resent' if is_resent else 'not resent (see --check)'}"
        )
    yield from _format_submission_latencies(history)
    yield from _format_resumption_times(history)


def _format_judgments(history: History) -> Iterator[str]:
    for workload in sorted({item.workload for item in history.judgments}):
        items = [item for item in history.judgments if item.workload == workload]
        forbidden_count = sum(bool(item.certain_violations) for item in items)
        allowed_count = sum(not item.possible_violations for item in items)
        yield (
            f"final states of {workload}: {allowed_count} allowed, {forbidden_count} forbidden, "
            f"{len(items) - allowed_count - forbidden_count} undecided; "
            f"{sum(item.concurrent_pair_count for item in items)} pairs of concurrent edits, "
            f"{sum(item.optional_edit_count for item in items)} optional edits"
        )


def _format_distribution(durations_micros: list[int]) -> str:
    values = sorted(duration / 1000 for duration in durations_micros)
    median, p99 = values[len(values) // 2], values[len(values) * 99 // 100]
    return f"count {len(values)}, median {median:.0f} ms, p99 {p99:.0f} ms, max {values[-1]:.0f} ms"


def _format_submission_latencies(history: History) -> Iterator[str]:
    starts: dict[str, int] = {}
    latencies: dict[str, dict[str, int]] = defaultdict(dict)
    for call in history.calls:
        if call.method == "submit_campaign":
            key = call.arguments["key"]
            start = starts.setdefault(key, call.start)
            if call.status in ("ok", "refused"):
                team = "flooding team" if call.team == FLOODING_TEAM else "other teams"
                latencies[f"{team}, {call.status}"].setdefault(key, call.end - start)
    for label, values in sorted(latencies.items()):
        distribution = _format_distribution(list(values.values()))
        yield f"submission latency with retries ({label}): {distribution}"


def _format_resumption_times(history: History) -> Iterator[str]:
    """Measures from a fault's start, or a total outage's end, to the next confirmed write."""
    writes = [(call.start, call.end) for call in history.select_answered_calls("submit_campaign")]
    if history.is_local:
        writes += [(item.start, item.end) for item in history.exchanges or [] if item.end]
    writes.sort()
    ends = sorted(end for _, end in writes)
    if len(ends) > 1:
        gap = max(later - earlier for earlier, later in zip(ends, ends[1:], strict=False))
        yield f"longest interval without a confirmed write: {gap / 1000:.0f} ms"
    durations = defaultdict(list)
    next_starts = [*(fault.start for fault in history.faults[1:]), math.inf]
    for fault, next_start in zip(history.faults, next_starts, strict=False):
        later_writes = writes[bisect.bisect(writes, (fault.start, 0)) :]
        if not later_writes:
            continue
        resumption = min(end for _, end in later_writes)
        origin = fault.end if fault.is_total_outage else fault.start
        label = f"{'end' if fault.is_total_outage else 'start'} of {fault.kind}"
        if resumption > next_start:
            label = "faults that the next one followed before any write"
        durations[label].append(resumption - origin)
    for label, values in sorted(durations.items()):
        yield f"next confirmed write after the {label}: {_format_distribution(values)}"
