"""Each check takes a history and yields one message for each violation of its promise."""

from collections.abc import Callable, Iterator

from ..history import History
from . import (
    admission,
    consensus,
    convergence,
    durability,
    nondeterminism,
    outputs,
    probes,
    reproduction,
    worker_records,
)

CHECKS: dict[str, Callable[[History], Iterator[str]]] = {
    "a confirmed campaign exists until it is deleted": durability.check_campaign_existence,
    "counts add up and never go back": durability.check_counts,
    "a saved verdict is never lost or changed": durability.check_verdict_stability,
    "a confirmed result is never lost": worker_records.check_confirmed_results,
    "a resent result adds nothing, so none was lost": probes.check_resends,
    "no result is counted twice or invented": worker_records.check_result_counts,
    "every node serves the same build chunks": durability.check_build_chunks,
    "a build survives damage on each node in turn (runs of 1m or more)": probes.check_builds,
    "a damaged or replaced node stops only with its message": probes.check_stops,
    "log IDs never go back": consensus.check_log_order,
    "nothing is confirmed or answered without a majority": consensus.check_majority,
    "verdicts and hashes equal those of an undisturbed run": reproduction.check_baseline,
    "a verdict rests on enough executions": reproduction.check_execution_counts,
    "each kind of engine gets its documented verdict": convergence.check_documented_verdicts,
    "a pass means convergence to the model, and the reverse": convergence.check_traces,
    "different executions never pass": nondeterminism.check_verdicts,
    "campaigns with different results are all revised": nondeterminism.check_agreement,
    "each changed verdict increments the revision": nondeterminism.check_revisions,
    "failures replay with the same trace hash": reproduction.check_replays,
    "a shrunk failure fails the same oracle": reproduction.check_shrinking,
    "an accepted campaign runs all its seeds": admission.check_completion,
    "a key makes one campaign, and a refusal none": admission.check_idempotency,
    "a cancellation ends the campaign": admission.check_cancellations,
    "only the flooding team is refused": admission.check_refusals,
    "a team cannot read another team's campaign": admission.check_team_isolation,
    "a certificate allows only the requests of its role": probes.check_roles,
    "a request beyond a limit is rejected": probes.check_limits,
    "output directories and exit statuses match the verdicts": outputs.check_exports,
    "commands behave as documented": probes.check_commands,
}
