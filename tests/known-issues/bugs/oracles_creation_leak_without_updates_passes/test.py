"""A connection or timer that leaks for each creation passes, and is listed as untested, if no
edit kind updates the created items. A pool with a connection for each of 4 or more recent
documents hides one too."""

from support.category import Category
from support.engines import create_stdio_project, run_engine
from support.files import insert_line_after, write_file

CATEGORY = Category.WRONG_PASS
SCENARIO = 'client_count = 2\nedit_count = 48\nduration = "1m"\nswarm = false\n'
# The IDs of the leaked connections are above 1,000,000.
LEAK_SOURCE = """        if request["type"] == "apply_edit" or request.get("timer") == 2:
            self.leaked_connection += 2
            emit_effect("connect", connection=self.leaked_connection, peer="backend")
            if IS_CONTROL and (request.get("timer") == 2 or self.leaked_connection == 1_000_003):
                emit_effect("set_timer", timer=2, name="leak", delay_micros=60_000_000)
        if request.get("connection", 0) > 1_000_000 or request.get("timer") == 2:
            return None
"""


def test_behavior(is_control: bool) -> None:
    create_stdio_project()
    write_file("engine/scenario.toml", SCENARIO)
    path = "engine/engine.py"
    # The control also leaks while it is idle.
    source = LEAK_SOURCE.replace("IS_CONTROL", str(is_control))
    insert_line_after(path, "class Client:", "    leaked_connection = 1_000_001\n")
    insert_line_after(path, "def handle_request(self, request: Json) -> Any:", source)
    run_engine(1 if is_control else 32).expect_status(1, symptom="leak_unjudged_creations")
