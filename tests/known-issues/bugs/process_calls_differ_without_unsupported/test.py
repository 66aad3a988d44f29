"""13 further system calls differ from Linux without `unsupported`."""

import re
from pathlib import Path

from support.commands import VERDICT_STATUSES, run_syncsim
from support.engines import create_process_project
from support.files import write_file
from support.outcome import check_outcome


def test_behavior(is_control: bool) -> None:
    create_process_project(__file__)
    write_file("scenario.toml", "client_count = 1\nedit_count = 1\n")
    # linux.txt is the output of probes.py on Linux.
    linux_output = Path("engine/linux.txt").read_text()
    trace = run_syncsim(
        "trace --engine engine --scenario scenario.toml --seed 0 --log-only",
        expected=VERDICT_STATUSES,
    )
    expected = dict(re.findall(r"(probe_\w+): (.*)", linux_output))
    actual = dict(re.findall(r"(probe_\w+): (.*)", linux_output if is_control else trace.stdout))
    names = [name for name in actual if actual[name] != expected[name]]
    check_outcome(
        f"{len(names)} of {len(actual)} probes differ from Linux: {names}",
        is_correct=actual == expected,
        has_symptom=bool(names),
    )
