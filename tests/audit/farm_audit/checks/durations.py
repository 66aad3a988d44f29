"""Checks the seed range and the end of each campaign that runs for a duration.

The other checks apply to its final range.
"""

from collections.abc import Iterator

from ..history import History
from .durability import OVERVIEW_METHODS

# A fault may take up the whole duration of one campaign, but not of this many.
MIN_CAMPAIGN_COUNT_FOR_GROWTH = 10


def check_durations(history: History) -> Iterator[str]:
    submissions = {
        campaign: call
        for campaign, call in history.get_submissions().items()
        if call.arguments["duration_millis"]
    }
    # An attempt without a reply may have created the campaign.
    start_times: dict[str, int] = {}
    for call in history.calls:
        if call.method == "submit_campaign":
            start_times.setdefault(call.arguments["key"], call.start)
    final_counts: dict[int, int] = {}
    for call in history.select_answered_calls(*OVERVIEW_METHODS):
        campaign, state = call.answer["id"], call.answer["state"]
        if campaign not in submissions:
            continue
        spec = submissions[campaign].arguments
        seed_count = call.answer["counts"]["seed_count"]
        min_end = start_times[spec["key"]] + spec["duration_millis"] * 1000
        if seed_count < spec["seed_count"]:
            yield f"{call} returned {seed_count} seeds, below the minimum of {spec['seed_count']}"
        if state == "complete" and call.end < min_end:
            yield f"{call}: the campaign is complete before the end of its duration"
        if state in ("complete", "canceled"):
            final_count = final_counts.setdefault(campaign, seed_count)
            if final_count != seed_count:
                yield f"{call}: the final seed count changed from {final_count} to {seed_count}"
    for exchange in history.exchanges or []:
        for result in exchange.results:
            if result.campaign in final_counts:
                index = result.seed - submissions[result.campaign].arguments["first_seed"]
                if index >= final_counts[result.campaign]:
                    yield f"the final range lacks the leased seed of {result}"
    if not final_counts:
        yield "no campaign with a duration has ended"
    has_grown = any(
        count > submissions[campaign].arguments["seed_count"]
        for campaign, count in final_counts.items()
    )
    if len(final_counts) >= MIN_CAMPAIGN_COUNT_FOR_GROWTH and not has_grown:
        yield f"none of {len(final_counts)} campaigns with a duration got a further seed"
