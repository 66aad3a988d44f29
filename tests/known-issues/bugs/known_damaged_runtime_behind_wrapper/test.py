"""A damaged runtime behind a wrapper script fails a correct engine, and revises an earlier
campaign."""

import os
import shutil
import sys
from pathlib import Path

from support.engines import (
    SMALL_SCENARIO,
    create_runtime,
    create_stdio_project,
)
from support.farm import start_farm
from support.outcome import check_symptom

IS_INTERMITTENT = True


def test_behavior(is_control: bool) -> None:
    program = Path(sys.executable).resolve()
    library = Path(os.__file__).parent
    runtime = Path("runtime").absolute()
    ignore = shutil.ignore_patterns("config-*", "test", "site-packages")
    shutil.copytree(library, runtime / "lib" / library.name, symlinks=True, ignore=ignore)
    (runtime / "bin").mkdir()
    shutil.copy(program, runtime / "bin/python3")
    wrapper_path = create_runtime("wrapper", "python3", f'"{runtime}/bin/python3" "$@"')["PATH"]
    os.environ["PATH"] = f"{runtime}/bin:{wrapper_path}" if is_control else wrapper_path
    os.environ["SYNCSIM_RUNTIME_PATHS"] = str(runtime)
    create_stdio_project('if request["type"] == "apply_edit": import colorsys')
    farm = start_farm()
    farm.start_worker("machine-1")
    options = ("--engine engine --max-shrink-count 0 --scenario", SMALL_SCENARIO, "--seed-count")
    farm.wait_for_campaign(farm.submit_campaign(*options, 2), expected=[0])
    (runtime / "lib" / library.name / "colorsys.py").unlink()
    status = farm.poll_campaign(farm.submit_campaign(*options, 4), 20).status
    check_symptom(
        f"with the damaged runtime, the campaign has the exit status {status}", status in (1, 3)
    )
