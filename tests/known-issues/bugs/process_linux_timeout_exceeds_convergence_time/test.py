"""A correct program that relies on Linux's 938 s to notice a broken connection fails the
default `max_convergence_time`."""

import shutil

from support.category import Category
from support.engines import CONFORMANCE, run_engine
from support.files import insert_line_after, replace_text, write_file

CATEGORY = Category.WRONG_FAILURE
SCENARIO = """client_count = 2
edit_count = 20
duration = "2m"
swarm = false
connectivity.half_open_count = 12
"""
USER_TIMEOUT_STATEMENT = "server.setsockopt(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT, 75_000)"


def test_behavior(is_control: bool) -> None:
    shutil.copytree(CONFORMANCE / "process/python", "engine")
    write_file("engine/scenario.toml", SCENARIO)
    replace_text("engine/client.py", USER_TIMEOUT_STATEMENT, "pass")
    if is_control:
        insert_line_after("engine/syncsim.toml", "[contract]", 'max_convergence_time = "30m"\n')
    run_engine(24).expect_pass(symptom="state_changed|different_states")
