"""Each check takes a history and yields one message for each violation of its promise."""

from collections.abc import Callable, Iterator

from ..history import History
from . import admission, consensus, durability, reproduction, worker_records

CHECKS: dict[str, Callable[[History], Iterator[str]]] = {
    "a confirmed campaign exists until it is deleted": durability.check_campaign_existence,
    "counts add up and never go back": durability.check_counts,
    "a saved verdict is never lost or changed": durability.check_verdict_stability,
    "a confirmed result is never lost": worker_records.check_confirmed_results,
    "no result is counted twice or invented": worker_records.check_result_counts,
    "log IDs never go back": consensus.check_log_order,
    "nothing is confirmed or answered without a majority": consensus.check_majority,
    "verdicts and hashes equal those of an undisturbed run": reproduction.check_baseline,
    "a verdict rests on enough executions": reproduction.check_execution_counts,
    "failures replay with the same trace hash": reproduction.check_replays,
    "a shrunk failure fails the same oracle": reproduction.check_shrinking,
    "an accepted campaign runs all its seeds": admission.check_completion,
    "a key makes one campaign, and a refusal none": admission.check_idempotency,
    "only the flooding team is refused": admission.check_refusals,
    "a team cannot read another team's campaign": admission.check_team_isolation,
}
