"""Checks that a submission is refused, or accepted once and run in full for its own team."""

from collections import Counter, defaultdict
from collections.abc import Iterator

from ..history import Call, History, Json
from .durability import OVERVIEW_METHODS, VERDICT_COUNTS

FLOODING_TEAM = "audit-flood"
EXPECTED_STATUSES = ("ok", "no_reply", "not_leader", "unavailable")


def _get_seeds(submission: Call, overview: Json) -> range:
    spec = submission.arguments
    seed_count = (overview["counts"] if spec["duration_millis"] else spec)["seed_count"]
    return range(spec["first_seed"], spec["first_seed"] + seed_count)


def _get_log_index(call: Call) -> int:
    return call.log_id[1] if call.log_id else 0


def check_completion(history: History) -> Iterator[str]:
    """Compares each campaign's last overview in log order with its last verdict pages."""
    reads: dict[int, Call] = {}
    entries: dict[int, list[tuple[int, str | None]]] = defaultdict(list)
    for call in history.select_answered_calls("get_campaign", "list_verdicts"):
        campaign = call.arguments["campaign"]
        if call.method == "get_campaign":
            # Of concurrent reads, the one that is recorded last may be the older one.
            reads[campaign] = max(call, reads.get(campaign, call), key=_get_log_index)
            continue
        if call.arguments["first"] == "0":
            entries[campaign].clear()
        entries[campaign] += [(seed, verdict) for seed, verdict, _, _ in call.answer]
    cancellations = history.get_first_request_times("cancel_campaign")
    for campaign, submission in history.get_submissions().items():
        overview = reads.get(campaign, submission).answer
        state, counts = overview["state"], overview["counts"]
        seeds = _get_seeds(submission, overview)
        kinds = Counter((verdict or "pending").split(":")[0] for _, verdict in entries[campaign])
        if state != "complete" and not (state == "canceled" and campaign in cancellations):
            yield f"campaign {campaign} ended as {state}: {counts}"
        elif [seed for seed, _ in entries[campaign]] != list(seeds):
            yield f"campaign {campaign} does not list each of {seeds} once"
        elif state == "complete" and kinds["pending"]:
            yield f"campaign {campaign} is complete with {kinds['pending']} pending seeds"
        elif any(counts[name] != kinds[name.removesuffix("_count")] for name in VERDICT_COUNTS):
            yield f"campaign {campaign} has counts {counts}, but verdicts {dict(kinds)}"


def check_idempotency(history: History) -> Iterator[str]:
    """A campaign's name contains its idempotency key, so a listing shows duplicates."""
    campaigns: dict[str, set[int]] = defaultdict(set)
    refused_names = set()
    for call in history.calls:
        if call.method == "submit_campaign" and call.status == "ok":
            campaigns[call.arguments["name"]].add(call.answer["id"])
        elif call.method == "submit_campaign" and call.status == "refused":
            refused_names.add(call.arguments["name"])
    for call in history.select_answered_calls("list_campaigns"):
        for campaign, name in call.answer:
            if name in refused_names:
                yield f"the refused submission {name!r} exists as campaign {campaign}"
            elif name in campaigns:
                campaigns[name].add(campaign)
    names: dict[int, str] = {}
    for name, identifiers in campaigns.items():
        if len(identifiers) > 1:
            yield f"the submission {name!r} made campaigns {sorted(identifiers)}"
        for campaign in identifiers:
            if names.setdefault(campaign, name) != name:
                yield f"campaign ID {campaign} was given to {names[campaign]!r} and {name!r}"


def check_cancellations(history: History) -> Iterator[str]:
    """A confirmed cancellation ends the campaign, after which no result is added to it."""
    cancellations: dict[int, Call] = {}
    for call in history.select_answered_calls("cancel_campaign"):
        if call.answer["state"] == "canceled":
            cancellations.setdefault(call.answer["id"], call)
        elif call.answer["state"] != "complete":
            yield f"{call} left the campaign {call.answer['state']}"
    for call in history.select_answered_calls(*OVERVIEW_METHODS):
        cancellation = cancellations.get(call.answer["id"])
        if cancellation and call.start > cancellation.end:
            earlier, later = (
                item.answer["counts"]["result_count"] for item in (cancellation, call)
            )
            if call.answer["state"] != "canceled" or earlier != later:
                yield f"{call}: {call.answer} changed after the cancellation {cancellation.answer}"


def _is_flood_refusal(call: Call) -> bool:
    return call.status == "refused" and call.team == FLOODING_TEAM


def check_acceptance(history: History) -> Iterator[str]:
    for call in history.calls:
        is_expected = call.status in EXPECTED_STATUSES or _is_flood_refusal(call)
        if call.method == "submit_campaign" and not is_expected:
            yield f"{call} got {call.status}: {call.answer}"


def check_refusals(history: History) -> Iterator[str]:
    yield from check_acceptance(history)
    if history.is_local and not any(map(_is_flood_refusal, history.calls)):
        yield "the flooding team was never refused, although no worker ran during its first flood"


def check_team_isolation(history: History) -> Iterator[str]:
    for call in history.select_answered_calls("get_campaign"):
        if call.answer["team"] != call.team:
            yield f"{call} returned a campaign of team {call.answer['team']}"
