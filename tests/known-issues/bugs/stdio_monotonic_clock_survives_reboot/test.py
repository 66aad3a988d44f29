"""The monotonic clock of a stdio engine continues across a power loss."""

from support.engines import create_stdio_project, run_engine
from support.files import write_file

SCENARIO = """client_count = 2
edit_count = 20
duration = "1h"
swarm = false
crashes = { client_crash_count = 6, torn_write_probability = 1.0 }
"""
# The defect: a client assumes that no reading from before its start is in the future.
DEFECT = (
    'times = globals().setdefault("times", {}); node = request.get("node"); '
    'now = SIGN * request.get("monotonic_micros", 0); '
    'assert request["type"] != "start_client" or now >= times.get(node, now); '
    'times.update({node: now} if request["type"] == "apply_edit" else {})'
)


def test_behavior(is_control: bool) -> None:
    create_stdio_project(DEFECT.replace("SIGN", "-1" if is_control else "1"))
    write_file("engine/scenario.toml", SCENARIO)
    run_engine(4).expect_failure()
