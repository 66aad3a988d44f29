"""A script that terminates another process turns an engine's error into `attempts_exhausted`."""

from support.engines import SMALL_SCENARIO, create_stdio_project, run_engine
from support.files import write_file

# Whether the shell prints "Terminated" is a race.
IS_INTERMITTENT = True
SCRIPT = """sleep 600 >/dev/null 2>&1 &
child=$!
python3 engine.py
status=$?
kill $child
WAIT
exit $status
"""


def test_behavior(is_control: bool) -> None:
    create_stdio_project('assert request["type"] != "apply_edit"', command="sh data/start.sh")
    write_file("engine/data/start.sh", SCRIPT.replace("WAIT", "" if is_control else "wait $child"))
    result = run_engine(3, scenario=str(SMALL_SCENARIO))
    result.expect_status(1, symptom="attempts_exhausted")
