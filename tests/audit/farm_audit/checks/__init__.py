"""Each check takes a history and yields one message for each violation of its promise."""

from collections.abc import Callable, Iterator
from functools import partial

from ..history import History
from . import (
    admission,
    concurrency,
    consensus,
    convergence,
    durability,
    durations,
    nondeterminism,
    operations,
    outputs,
    probes,
    reproduction,
    retention,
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
    "leases are fair, on two machines and on no limited one (runs of 1m or more)": (
        probes.check_scheduling
    ),
    "a damaged or replaced node stops only with its message": probes.check_stops,
    "log IDs never go back": consensus.check_log_order,
    "nothing is confirmed or answered without a majority": consensus.check_majority,
    "verdicts and hashes equal those of an undisturbed run": reproduction.check_baseline,
    "a verdict rests on enough executions": reproduction.check_execution_counts,
    "each kind of engine gets its documented verdict": convergence.check_documented_verdicts,
    "a pass means convergence to the model, and the reverse": convergence.check_traces,
    "concurrent edits pass if and only if the model allows the state": concurrency.check_judgments,
    "the farm decides seeds of every host": concurrency.check_host_coverage,
    "different executions never pass": nondeterminism.check_verdicts,
    "campaigns with different results are all revised": nondeterminism.check_agreement,
    "each changed verdict increments the revision": nondeterminism.check_revisions,
    "failures replay with the same trace hash": reproduction.check_replays,
    "a shrunk failure fails the same oracle": reproduction.check_shrinking,
    "a shrunk failure keeps its kind, in a few dozen steps": reproduction.check_shrunk_plans,
    "an accepted campaign runs all its seeds": admission.check_completion,
    "a duration only appends seeds, and keeps each leased one": durations.check_durations,
    "only the campaigns that the policy selects expire": retention.check_selection,
    "nothing expires early, or while a node is unreachable": retention.check_timing,
    "an expired campaign keeps its counts, summary and examples": retention.check_remainders,
    "a drained worker saves its results and exits with 0": probes.check_drains,
    "a key makes one campaign, and a refusal none": admission.check_idempotency,
    "a cancellation ends the campaign": admission.check_cancellations,
    "only the flooding team is refused": admission.check_refusals,
    "a team cannot read another team's campaign": admission.check_team_isolation,
    "a certificate allows only the requests of its role": probes.check_roles,
    "a request beyond a limit is rejected": probes.check_limits,
    "output directories and exit statuses match the verdicts": outputs.check_exports,
    "commands behave as documented": probes.check_commands,
    "the gate, replays, traces and shrinks on workers equal local ones": probes.check_tasks,
}

# These apply to each side of a restore, since that takes the farm back in time.
_EPOCH_CHECKS = (
    durability.check_campaign_existence,
    durability.check_counts,
    durability.check_verdict_stability,
    worker_records.check_confirmed_results,
    worker_records.check_result_counts,
    consensus.check_log_order,
    consensus.check_majority,
    admission.check_completion,
    admission.check_cancellations,
)
_WHOLE_HISTORY_CHECKS = (
    probes.check_stops,
    reproduction.check_baseline,
    reproduction.check_execution_counts,
    reproduction.check_shrinking,
    admission.check_idempotency,
    admission.check_team_isolation,
    outputs.check_exports,
    probes.check_commands,
)

OPERATIONS_CHECKS: dict[str, Callable[[History], Iterator[str]]] = {
    **{
        promise: partial(operations.check_each_epoch, check)
        for promise, check in CHECKS.items()
        if check in _EPOCH_CHECKS
    },
    **{promise: check for promise, check in CHECKS.items() if check in _WHOLE_HISTORY_CHECKS},
    "no team is refused during an operation": admission.check_acceptance,
    "a revoked certificate never gets an answer again": operations.check_revocations,
    "connections end at a revocation or expiry, and renewals work": probes.check_certificates,
    "a replaced machine stops, however often it starts": probes.check_replacements,
    "a restore has what preceded the backup, and nothing later": operations.check_restores,
    "no command takes another campaign for a lost one": probes.check_lost_campaigns,
    "only the operator discards results, and they stay listed": probes.check_discards,
    "faulty disks and links lose nothing (without --upgrade-from)": probes.check_hardware,
    "sharing a build disturbs nobody (without --upgrade-from)": probes.check_shared_builds,
    "old and new programs work together (with --upgrade-from)": probes.check_upgrade,
}
