"""Reads an output directory into the history."""

import json
from pathlib import Path

from .history import Export
from .workloads import read_verdicts

SUMMARY_FIELDS = ("complete", "seed_count", "pass_count", "fail_count", "harness_error_count")


def read_export(
    directory: Path,
    command: str,
    workload: str,
    seeds: range,
    exit_status: int,
    is_interrupted: bool = False,
) -> Export:
    export = Export(
        command, workload, seeds.start, len(seeds), is_interrupted, exit_status, None, [], [], []
    )
    if (directory / "summary.json").exists():
        summary = json.loads((directory / "summary.json").read_text())
        export.summary = {key: summary[key] for key in (*SUMMARY_FIELDS, "pending_count")}
        export.verdicts = list(read_verdicts(directory / "verdicts.jsonl"))
        export.failure_seeds = sorted(int(path.stem) for path in directory.glob("failures/*.json"))
        lines = (directory / "harness_errors.jsonl").read_text().splitlines()
        export.harness_error_seeds = sorted(int(json.loads(line)["seed"]) for line in lines)
    return export
