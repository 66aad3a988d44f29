"""Checks the farm's counts against the results that workers sent and had confirmed."""

import math
from collections import defaultdict
from collections.abc import Iterator

from ..history import History
from .consensus import build_log_timeline
from .durability import OVERVIEW_METHODS

# Campaign, seed and execution ID to the lowest log index that confirmed the result, or infinity.
ResultIndex = dict[int, dict[int, dict[str, float]]]


def _index_results(history: History) -> ResultIndex:
    results: ResultIndex = defaultdict(lambda: defaultdict(dict))
    for exchange in history.exchanges or []:
        log_index = exchange.log_id[1] if exchange.log_id else math.inf
        for campaign, seed, execution_id in exchange.results:
            executions = results[campaign][seed]
            executions[execution_id] = min(executions.get(execution_id, math.inf), log_index)
    return results


def check_confirmed_results(history: History) -> Iterator[str]:
    """A read includes every result confirmed at a log index that was seen before the read.

    A campaign's `result_count` includes all results, but a seed's `execution_count` includes only
    those that its verdict rests on. So the loss of a surplus result shows only in the total, where
    a result that was saved but not confirmed can offset it.
    """
    results = _index_results(history)
    timeline = build_log_timeline(history)
    submissions = history.get_submissions()
    # The store confirms and discards the results of a canceled campaign.
    cancellations = history.get_first_request_times("cancel_campaign")
    for call in history.select_answered_calls("list_verdicts", "get_campaign"):
        campaign = call.arguments["campaign"]
        if campaign not in submissions or call.end > cancellations.get(campaign, math.inf):
            continue
        log_index = timeline.get_maximum_before(call.start)
        confirmed_counts = {
            seed: sum(index <= log_index for index in executions.values())
            for seed, executions in results[campaign].items()
        }
        if call.method == "get_campaign":
            count, expected_count = (
                call.answer["counts"]["result_count"],
                sum(confirmed_counts.values()),
            )
            if count < expected_count:
                yield f"{call}: the campaign has {count} of {expected_count} confirmed results"
            continue
        spec = submissions[campaign].arguments
        for seed, verdict, _, count in call.answer:
            expected_count = confirmed_counts.get(seed, 0)
            expected_verdict, _ = history.baseline[spec["workload"]][seed]
            required_count = spec["execution_count"] if expected_verdict == "pass" else 2
            if count < min(expected_count, required_count):
                yield f"{call}: seed {seed} has {count} of {expected_count} confirmed results"
            elif verdict is None and expected_count >= required_count:
                yield f"{call}: seed {seed} is pending after {expected_count} confirmed results"


def check_result_counts(history: History) -> Iterator[str]:
    if history.exchanges is None:
        return
    results = _index_results(history)
    submissions = history.get_submissions()
    for call in history.select_answered_calls("list_verdicts", *OVERVIEW_METHODS):
        if call.method == "list_verdicts":
            for seed, _, _, execution_count in call.answer:
                sent_count = len(results[call.arguments["campaign"]][seed])
                if execution_count > sent_count:
                    yield f"{call}: seed {seed} has {execution_count} results of {sent_count} sent"
        elif call.answer["id"] in submissions:
            sent_count = sum(map(len, results[call.answer["id"]].values()))
            if (result_count := call.answer["counts"]["result_count"]) > sent_count:
                yield f"{call}: result_count is {result_count}, {sent_count} results were sent"
