"""SIGTERM or Ctrl-C during the gate writes no results."""

import subprocess
from pathlib import Path

from support.commands import INCOMPLETE_STATUS, run_campaign, start_syncsim
from support.outcome import SetupError, TimingError, check_symptom

IS_INTERMITTENT = True


def test_behavior(is_control: bool) -> None:
    run_campaign(
        "--scenario quick --seed-count 10 --engine-option bug=retry_after_close",
        output_directory="old",
        shrinks_failures=True,
        expected=[1],
    )
    process = start_syncsim(
        "run --scenario quick --seed-count 100 --jobs 2 --timeout 20m --output-directory new",
        "--engine-option bug=retry_after_close,ack_before_sync --known-failures old --baseline old",
        "--engine-option protocol_change=initial_heartbeat",
        stderr=subprocess.PIPE,
    )
    # The control sends the signal one phase earlier, while the campaign is shrinking.
    prefix = "Found " if is_control else "Comparing "
    if not any(line.startswith(prefix) for line in process.stderr or []):
        raise SetupError(f"`run` printed no line that starts with {prefix!r}")
    process.terminate()
    process.communicate()
    if process.returncode != INCOMPLETE_STATUS:
        raise TimingError(f"`run` exited with {process.returncode} before the signal")
    names = ["summary.json", "verdicts.jsonl", "harness_errors.jsonl", "junit.xml"]
    missing_names = [name for name in names if not Path("new", name).exists()]
    check_symptom(f"missing after one SIGTERM: {missing_names}", bool(missing_names))
