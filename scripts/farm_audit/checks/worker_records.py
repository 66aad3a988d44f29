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
    """A read includes every result confirmed at a log index that was seen before the read."""
    results = _index_results(history)
    timeline = build_log_timeline(history)
    # The store confirms and discards the results of a canceled campaign.
    cancellations = history.get_first_request_times("cancel_campaign")
    for call in history.select_answered_calls("list_verdicts"):
        campaign = call.arguments["campaign"]
        if call.end > cancellations.get(campaign, math.inf):
            continue
        log_index = timeline.get_maximum_before(call.start)
        for seed, _, _, execution_count in call.answer:
            confirmed_count = sum(index <= log_index for index in results[campaign][seed].values())
            if execution_count < confirmed_count:
                yield (
                    f"{call}: seed {seed} has "
                    f"{execution_count} of {confirmed_count} confirmed results"
                )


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
