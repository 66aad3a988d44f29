"""`trace --farm` exits with 2 if the trace does not compress well."""

from support.commands import run_syncsim
from support.engines import SMALL_SCENARIO, create_stdio_project
from support.farm import start_farm


def test_behavior(is_control: bool) -> None:
    farm = start_farm()
    # An engine that logs encrypted updates has such a trace.
    content = "bytes(16384)" if is_control else 'random.Random(request["id"]).randbytes(16384)'
    create_stdio_project(
        f'if "random" in request and request["id"] < 700: import random; '
        f'emit_effect("log", message=b64encode({content}).decode())'
    )
    farm.start_worker("machine-1")
    command = ("trace --seed 1 --engine engine --scenario", SMALL_SCENARIO)
    run_syncsim(*command)
    farm.run_command(*command, expected=(0, 2)).expect_pass(symptom="after compression")
