"""Checks the verdicts of the replicated engines against the audit's model of concurrent edits.

`convergence.check_traces` and `reproduction.check_baseline` extend the result to the farm.
"""

from collections.abc import Iterator

from ..history import History


def check_judgments(history: History) -> Iterator[str]:
    for item in history.judgments:
        label = f"seed {item.seed} of workload {item.workload}"
        # `missing_sync` can also fail a read before settlement, which the model does not judge.
        must_pass = not item.possible_violations and not item.workload.endswith("missing_sync")
        if item.certain_violations and not item.verdict.startswith("fail"):
            yield f"{label} is {item.verdict}, but {'; '.join(item.certain_violations)}"
        elif must_pass and item.verdict != "pass":
            yield f"{label} is {item.verdict}, but the model allows its final state"
    if not any(item.certain_violations for item in history.judgments):
        yield "the model forbade no final state"
    allowed = [item for item in history.judgments if not item.possible_violations]
    if not any(item.concurrent_pair_count for item in allowed):
        yield "the model allowed no final state of concurrent edits"


def check_host_coverage(history: History) -> Iterator[str]:
    workloads = history.get_workloads()
    decided_hosts = {
        workloads[call.arguments["campaign"]].split("_")[0]
        for call in history.select_answered_calls("list_verdicts")
        if any(verdict for _, verdict, _, _ in call.answer)
    }
    for host in sorted({item.workload.split("_")[0] for item in history.judgments} - decided_hosts):
        yield f"no client read a verdict of the host {host}"
