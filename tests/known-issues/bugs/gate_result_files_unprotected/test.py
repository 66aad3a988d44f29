"""Five gaps in the guards of an output directory."""

import json
import shutil
from pathlib import Path

from support.commands import (
    read_json,
    run_campaign,
    run_syncsim,
)
from support.files import (
    write_file,
)
from support.outcome import check_symptom

OLD_OPTIONS = "--scenario quick --seed-count 10 --engine-option bug=retry_after_close"
NEW_OPTIONS = f"{OLD_OPTIONS},ack_before_sync --known-failures old --baseline old"
STATUSES = range(4)


def copy_campaign(source: str) -> Path:
    shutil.rmtree("copy", ignore_errors=True)
    return shutil.copytree(source, Path("copy"))


def passes_with_edited_failures(is_control: bool) -> bool:
    for path in copy_campaign("old").glob("failures/*.json"):
        failure = read_json(path)
        if is_control:
            failure["shrunk_failure"]["trace_hash"] = "1" * 32
        else:
            failure["engine_options"]["bug"] = "move_cycle"
        path.write_text(json.dumps(failure))
    return run_syncsim("replay copy --jobs 2", expected=STATUSES).status == 0


def replaces_failure_with_other_build(is_control: bool) -> bool:
    paths = sorted(copy_campaign("old").glob("failures/*.json"))
    content = paths[is_control].read_bytes()
    options = "--engine-option bug=status_stays_syncing --jobs 2 --output"
    run_syncsim("shrink", paths[0], options, paths[is_control], expected=STATUSES)
    return paths[is_control].read_bytes() != content


def replaces_result_with_comparison(is_control: bool) -> bool:
    path = copy_campaign("old") / ("verdicts.jsonl" if is_control else "revisions.jsonl")
    content = path.read_bytes()
    run_syncsim("compare old copy --output", path, expected=STATUSES)
    return path.read_bytes() != content


def replaces_foreign_file(is_control: bool) -> bool:
    path = write_file(f"foreign/{'verdicts' if is_control else 'machines'}.jsonl", "user data")
    run_campaign(OLD_OPTIONS, output_directory="foreign", expected=STATUSES)
    return path.read_text() != "user data"


def ignores_missing_failure(is_control: bool) -> bool:
    copy = copy_campaign("new")
    prefix = "failures/" if is_control else "masked_failures/"
    files = [problem["failure_file"] for problem in read_json("copy/summary.json")["problems"]]
    path = next(copy / file for file in files if file.startswith(prefix))
    path.unlink()
    run_campaign(NEW_OPTIONS, output_directory="copy", shrinks_failures=True, expected=STATUSES)
    return not path.exists()


def test_behavior(is_control: bool) -> None:
    run_campaign(OLD_OPTIONS, output_directory="old", shrinks_failures=True, expected=[1])
    run_campaign(NEW_OPTIONS, output_directory="new", shrinks_failures=True, expected=[1])
    checks = [
        passes_with_edited_failures,
        replaces_failure_with_other_build,
        replaces_result_with_comparison,
        replaces_foreign_file,
        ignores_missing_failure,
    ]
    gaps = [check.__name__ for check in checks if check(is_control)]
    check_symptom(f"the guards have the gaps {gaps}", bool(gaps))
