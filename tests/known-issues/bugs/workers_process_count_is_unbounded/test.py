"""An engine gets no limit on its processes, so it can use up those of the worker's machine."""

import resource
from pathlib import Path

from support.engines import SMALL_SCENARIO, create_stdio_project, run_engine
from support.files import prepend_text

# The engine starts few processes, and then reads the limits that would refuse more.
SOURCE = """import resource, subprocess
children = [subprocess.Popen(["sleep", "600"], stdout=subprocess.DEVNULL) for _ in range(32)]
CONTROL_STATEMENT
def check_limits():
    limits = resource.getrlimit(resource.RLIMIT_NPROC)[1], open("/proc/self/cgroup").read()
    if limits == WORKER_LIMITS: raise ValueError("the engine has the limits of its worker")
"""
CONTROL_STATEMENT = "resource.setrlimit(resource.RLIMIT_NPROC, (64, 64))"


def test_behavior(is_control: bool) -> None:
    create_stdio_project('assert request["type"] != "apply_edit" or not check_limits()')
    limits = resource.getrlimit(resource.RLIMIT_NPROC)[1], Path("/proc/self/cgroup").read_text()
    source = SOURCE.replace("CONTROL_STATEMENT", CONTROL_STATEMENT if is_control else "")
    prepend_text("engine/engine.py", source.replace("WORKER_LIMITS", repr(limits)))
    run_engine(1, scenario=str(SMALL_SCENARIO)).expect_pass(symptom="ValueError: the engine has")
