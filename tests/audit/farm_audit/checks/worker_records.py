"""Checks the farm's counts against the results that workers sent and had confirmed."""

import bisect
import math
from collections import defaultdict
from collections.abc import Iterator

from ..history import History, Result
from ..workloads import NONDETERMINISM
from .consensus import build_log_timeline
from .durability import OVERVIEW_METHODS
from .reproduction import get_required_result_count

# Campaign, seed and result to the lowest log index that confirmed the result, or infinity.
ResultIndex = dict[int, dict[int, dict[Result, float]]]


def _index_results(history: History) -> ResultIndex:
    results: ResultIndex = defaultdict(lambda: defaultdict(dict))
    for exchange in history.exchanges or []:
        log_index = exchange.log_id[1] if exchange.log_id else math.inf
        for result in exchange.results:
            executions = results[result.campaign][result.seed]
            executions[result] = min(executions.get(result, math.inf), log_index)
    return results


def check_confirmed_results(history: History) -> Iterator[str]:
    """A read includes every result confirmed at a log index that was seen before the read.

    A campaign's `result_count` includes all results, but a seed's `execution_count` includes only
    those that its verdict rests on. So the loss of a surplus result shows only in the total, where
    a result that was saved but not confirmed can offset it. `resends.py` covers that case.
    """
    results = _index_results(history)
    log_indexes = {
        campaign: sorted(index for executions in seeds.values() for index in executions.values())
        for campaign, seeds in results.items()
    }
    timeline = build_log_timeline(history)
    submissions = history.get_submissions()
    # The store confirms and discards the results of a canceled campaign.
    cancellations = history.get_first_request_times("cancel_campaign")
    for call in history.select_answered_calls("list_verdicts", "get_campaign"):
        campaign = call.arguments["campaign"]
        if campaign not in submissions or call.end > cancellations.get(campaign, math.inf):
            continue
        log_index = timeline.get_maximum_before(call.start)
        if call.method == "get_campaign":
            count = call.answer["counts"]["result_count"]
            expected_count = bisect.bisect_right(log_indexes.get(campaign, []), log_index)
            if count < expected_count:
                yield f"{call}: the campaign has {count} of {expected_count} confirmed results"
            continue
        execution_count = submissions[campaign].arguments["execution_count"]
        for seed, verdict, _, count in call.answer:
            confirmed = [
                key for key, index in results[campaign][seed].items() if index <= log_index
            ]
            for violation in _check_seed(verdict, count, confirmed, execution_count):
                yield f"{call}: seed {seed} {violation}"


def _check_seed(
    verdict: str | None, count: int, confirmed: list[Result], execution_count: int
) -> Iterator[str]:
    if not confirmed:
        return
    if (
        verdict != NONDETERMINISM
        and len({(item.outcome, item.trace_hash) for item in confirmed}) > 1
    ):
        yield f"is {verdict} after the different confirmed results {confirmed}"
    required_count = get_required_result_count(verdict or confirmed[0].outcome, execution_count)
    if count < min(len(confirmed), required_count):
        yield f"has {count} of {len(confirmed)} confirmed results"
    elif verdict is None and len(confirmed) >= required_count:
        yield f"is pending after {len(confirmed)} confirmed results"


def check_result_counts(history: History) -> Iterator[str]:
    if history.exchanges is None:
        return
    results = _index_results(history)
    submissions = history.get_submissions()
    for call in history.select_answered_calls("list_verdicts", *OVERVIEW_METHODS):
        if call.method == "list_verdicts":
            spec = submissions[call.arguments["campaign"]].arguments
            for seed, verdict, trace_hash, execution_count in call.answer:
                sent = results[call.arguments["campaign"]][seed]
                sent_count = len(sent)
                if verdict not in (None, NONDETERMINISM):
                    count = sum(
                        item.outcome == verdict and item.trace_hash == trace_hash for item in sent
                    )
                    if count < get_required_result_count(verdict, spec["execution_count"]):
                        yield f"{call}: seed {seed} is {verdict} after {count} such results"
                if execution_count > sent_count:
                    yield f"{call}: seed {seed} has {execution_count} results of {sent_count} sent"
        elif call.answer["id"] in submissions:
            sent_count = sum(map(len, results[call.answer["id"]].values()))
            if (result_count := call.answer["counts"]["result_count"]) > sent_count:
                yield f"{call}: result_count is {result_count}, {sent_count} results were sent"
