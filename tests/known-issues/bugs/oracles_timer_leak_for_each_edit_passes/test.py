"""A client that starts a periodic timer for each edit, and never cancels it, passes."""

from support.engines import create_stdio_project, run_engine
from support.files import insert_line_after, write_file

SCENARIO = 'client_count = 2\nedit_count = 16\nduration = "1m"\n'
LEAK_SOURCE = """        if request["type"] == "TRIGGER":
            emit_effect("set_timer", timer=request["id"], name="leak", delay_micros=600_000_000)
        if request["type"] == "timer" and request["timer"] != 1:
            emit_effect("set_timer", timer=request["timer"], name="leak", delay_micros=600_000_000)
            return None
"""


def test_behavior(is_control: bool) -> None:
    create_stdio_project()
    write_file("engine/scenario.toml", SCENARIO)
    source = LEAK_SOURCE.replace("TRIGGER", "connection_closed" if is_control else "apply_edit")
    insert_line_after("engine/engine.py", "def handle_request(self, request: Json) -> Any:", source)
    run_engine(64).expect_failure()
