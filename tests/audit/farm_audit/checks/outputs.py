"""Checks exit statuses, and output directories against docs/reference/output-directory.md."""

from collections import Counter
from collections.abc import Iterator

from ..history import Export, History

INCOMPLETE_STATUS = 4


def check_exports(history: History) -> Iterator[str]:
    if not history.exports:
        yield "the run has no output directory"
    for export in history.exports:
        for violation in _check_export(export, history.baseline[export.workload]):
            yield f"{export.command} of {export.workload} from seed {export.first_seed} {violation}"


def _select_seeds(export: Export, kind: str) -> list[int]:
    return [seed for seed, verdict, _ in export.verdicts if verdict.startswith(kind)]


def _get_expected_status(export: Export) -> int:
    if not export.summary or not export.summary["complete"]:
        return INCOMPLETE_STATUS
    return (
        3 if _select_seeds(export, "harness_error") else 1 if _select_seeds(export, "fail") else 0
    )


def _check_export(export: Export, baseline: dict[int, tuple[str, str]]) -> Iterator[str]:
    if export.exit_status != (expected_status := _get_expected_status(export)):
        yield f"exited with {export.exit_status}, expected {expected_status}: {export.summary}"
    if expected_status == INCOMPLETE_STATUS and not export.is_interrupted:
        yield "is incomplete, although it was not interrupted"
    if export.summary is None:
        return
    seeds = range(export.first_seed, export.first_seed + export.seed_count)
    if _select_seeds(export, "") != list(seeds):
        yield f"does not list each of {seeds} once"
    counts = Counter(verdict.split(":")[0] for _, verdict, _ in export.verdicts)
    counts["seed"] = len(seeds)
    names = ("seed", "pass", "fail", "harness_error", "pending")
    if any(export.summary[f"{name}_count"] != counts[name] for name in names):
        yield f"has the summary {export.summary}, but the verdicts {dict(counts)}"
    if export.summary["complete"] and counts["pending"]:
        yield f"is complete with {counts['pending']} pending seeds"
    if export.failure_seeds != _select_seeds(export, "fail"):
        yield f"has failure files for the seeds {export.failure_seeds}"
    if export.harness_error_seeds != _select_seeds(export, "harness_error"):
        yield f"has harness errors for the seeds {export.harness_error_seeds}"
    for seed, verdict, trace_hash in export.verdicts:
        if verdict != "pending" and (verdict, trace_hash) != baseline.get(seed):
            yield f"has {verdict, trace_hash} for seed {seed}, expected {baseline.get(seed)}"
