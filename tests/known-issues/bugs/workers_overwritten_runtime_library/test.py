"""A runtime library that is overwritten with the same length gives `fail` and `nondeterminism`."""

import os
import sys
from pathlib import Path

from support.commands import run_program
from support.engines import SMALL_SCENARIO, create_stdio_project
from support.farm import start_farm
from support.files import write_file
from support.outcome import check_symptom

IS_INTERMITTENT = True


def test_behavior(is_control: bool) -> None:
    farm = start_farm()
    run_program(Path(sys.executable), "-m venv --without-pip runtime")
    module = write_file(
        next(Path("runtime").glob("lib/python3*/site-packages")) / "library.py", "VALUE = 1\n"
    )
    os.environ["PATH"] = f"{Path('runtime/bin').absolute()}:{os.environ['PATH']}"
    create_stdio_project('if request["type"] == "apply_edit": import library')
    farm.start_worker("machine-1")
    options = ("--engine engine --seed-count 4 --max-shrink-count 0 --scenario", SMALL_SCENARIO)
    farm.wait_for_campaign(farm.submit_campaign(*options), expected=[0])
    # The control also changes the length, and the worker then rejects the build.
    module.write_bytes(bytes(module.stat().st_size - is_control))
    status = farm.poll_campaign(farm.submit_campaign(*options, "--first-seed 2"), 20).status
    check_symptom(
        f"with the damaged library, the campaign has the exit status {status}", status in (1, 3)
    )
