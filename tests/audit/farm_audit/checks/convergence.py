"""Checks the verdicts of undisturbed runs against traces and the documentation.

`reproduction.check_baseline` extends the result to the farm, whose verdicts and hashes are equal.
"""

import string
from collections.abc import Iterator

from ..engine.process import CRASHING_BEHAVIORS
from ..history import History, Trace
from ..host_workloads import DEFECTS, EXTRA_PREFIX, HOST_PROJECTS

ORACLES = (
    "engine_error",
    "settlement",
    "convergence",
    "durability",
    "model",
    "acknowledgement",
    "recovery",
    "view",
)
FAILURES = {f"fail:{oracle}" for oracle in ORACLES}
DOCUMENTED_VERDICTS = {
    "correct": {"pass"},
    "slow": {"pass"},
    "buggy": {"pass", *FAILURES},
    "contained": {"pass", *FAILURES},
    "mutated": {"pass", *FAILURES},
    "panicking": {"pass", "fail:engine_error"},
    "trapped": {"harness_error:unsupported"},
    "event_limit": {"harness_error:event_limit"},
    "memory_limit": {"harness_error:memory_limit"},
    "looping": {"pass", "harness_error:attempts_exhausted"},
    "hanging": {"harness_error:handler_timeout"},
    # A plan in which one client makes all edits need not read a leaked edit.
    "leaking": {"pass", "fail:view"},
    "unsaved": {"fail:acknowledgement"},
    # It fails `engine_error` if an operation that confinement denies succeeds.
    "confined": {"pass"},
    "large_correct": {"pass"},
    "large_buggy": {"pass", *FAILURES},
    **{f"{host}_{defect}": {"pass", *FAILURES} for host in HOST_PROJECTS for defect in DEFECTS},
    **{f"{host}_none": {"pass"} for host in HOST_PROJECTS},
    EXTRA_PREFIX: {"pass", *FAILURES},
}


def check_documented_verdicts(history: History) -> Iterator[str]:
    found_verdicts = set()
    for workload, baseline in history.baseline.items():
        for seed, (verdict, _) in baseline.items():
            found_verdicts.add(verdict)
            if verdict not in DOCUMENTED_VERDICTS[workload.rstrip(string.digits)]:
                yield f"seed {seed} of workload {workload} is {verdict}"
    for verdict in sorted(FAILURES - found_verdicts):
        yield f"no injected bug gave the verdict {verdict}"


def _list_defects(trace: Trace) -> Iterator[str]:
    if not trace.edit_count:
        yield "no edit ran"
    if trace.unacknowledged_edits:
        yield f"edits {trace.unacknowledged_edits} were not acknowledged"
    if trace.unread_authors:
        yield f"clients {trace.unread_authors} have no digest of a notebook that they edited"
    for notebook, digests in trace.digests.items():
        if len(digests) > 1:
            yield f"notebook {notebook} has the digests {digests}"
    if trace.states != trace.expected_states:
        yield f"the states are {trace.states}, expected {trace.expected_states}"


def check_traces(history: History) -> Iterator[str]:
    """Only for the audit's engine does a trace without defects imply a pass."""
    judged_verdicts = {trace.verdict == "pass" for trace in history.traces if trace.behavior}
    if judged_verdicts != {True, False}:
        yield "the run did not trace both a pass and a failure of the audit's engine"
    for trace in history.traces:
        label = f"seed {trace.seed} of workload {trace.workload} ({trace.behavior})"
        defects = list(_list_defects(trace))
        if (expected := history.baseline[trace.workload][trace.seed]) != (
            trace.verdict,
            trace.trace_hash,
        ):
            yield f"{label} is {trace.verdict, trace.trace_hash} in a trace, {expected} in a run"
        elif trace.behavior in CRASHING_BEHAVIORS:
            if trace.verdict != "fail:engine_error":
                yield f"{label} crashed, but is {trace.verdict}"
        elif trace.verdict == "pass" and defects:
            yield f"{label} passed, but {'; '.join(defects)}"
        elif trace.verdict != "pass" and trace.behavior and not defects:
            yield f"{label} is {trace.verdict}, but converged to the expected state"
