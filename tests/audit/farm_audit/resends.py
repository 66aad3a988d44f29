"""Resends confirmed results as a worker, to show that the farm still has each of them.

A lost surplus result shows only in a campaign's `result_count`, where a result that was saved but
never confirmed can offset it. The farm counts each execution ID once, so a resend increases that
count if and only if the result was lost.
"""

import random
from collections import defaultdict
from collections.abc import Callable, Iterator
from pathlib import Path

from .client import Client
from .history import History, Json, Probe, Result
from .request_probes import IDLE_WORKER
from .worker_history import read_confirmed_batches

SAMPLED_CAMPAIGN_COUNT = 50
MAX_BATCH_COUNT = 50


def find_ambiguous_campaigns(history: History) -> set[int]:
    """Returns the campaigns that have a result which was sent but never confirmed."""
    sent: set[Result] = set()
    confirmed: set[Result] = set()
    for exchange in history.exchanges or []:
        (confirmed if exchange.log_id else sent).update(exchange.results)
    return {result.campaign for result in sent - confirmed} & history.get_submissions().keys()


def resend_results(
    history: History, paths: list[Path], worker: Client, create_client: Callable[[str], Client]
) -> Iterator[Probe]:
    """Covers every ambiguous campaign that is retained, and a sample of the others."""
    submissions = history.get_submissions()
    retained = set(submissions)
    for method in ("cancel_campaign", "delete_campaign"):
        retained -= history.get_first_request_times(method).keys()
    sample = random.Random(0).sample(sorted(retained), min(len(retained), SAMPLED_CAMPAIGN_COUNT))
    campaigns = find_ambiguous_campaigns(history) & retained | set(sample)
    batches: dict[int, list[Json]] = defaultdict(list)
    for batch in read_confirmed_batches(paths, campaigns):
        if batch["results"]:
            batches[batch["campaign"]].append(batch | {"attempts": [], "shrinks": []})
    clients = {team: create_client(team) for team in {call.team for call in submissions.values()}}
    for campaign, items in batches.items():
        client = clients[submissions[campaign].team]
        added_count = _count_added_results(client, worker, campaign, items)
        description = f"results that resending those of campaign {campaign} added"
        yield Probe("resends", description, [0], added_count)
    if batches:
        # The control: a result that the farm does not have must be counted.
        result = items[0]["results"][0] | {"execution_id": random.randbytes(8).hex()}
        added_count = _count_added_results(
            client, worker, campaign, [items[0] | {"results": [result]}]
        )
        yield Probe("resends", "results that a new execution ID added", [1], added_count)


def _count_added_results(client: Client, worker: Client, campaign: int, batches: list[Json]) -> int:
    def get_result_count() -> int:
        answer = client.fetch_answer("get_campaign", {"campaign": campaign, "wait_millis": 0})
        return int(answer["overview"]["counts"]["result_count"])

    initial_count = get_result_count()
    for start in range(0, len(batches), MAX_BATCH_COUNT):
        request = {"batches": batches[start : start + MAX_BATCH_COUNT], "worker": IDLE_WORKER}
        worker.fetch_answer("exchange", request)
    return get_result_count() - initial_count
