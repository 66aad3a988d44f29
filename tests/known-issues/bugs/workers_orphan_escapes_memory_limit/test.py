"""A process whose parent has exited does not count towards `--memory-limit`."""

from support.engines import SMALL_SCENARIO, create_stdio_project, run_engine
from support.files import prepend_text, write_file

IS_INTERMITTENT = True
CHILD_SOURCE = 'import time\nblock = b"x" * (200 << 20)\ntime.sleep(10)\n'


def test_behavior(is_control: bool) -> None:
    create_stdio_project(command="sh data/start.sh")
    write_file("engine/data/child.py", CHILD_SOURCE)
    command = "python3 data/child.py >/dev/null 2>&1 &"
    command = command if is_control else f"({command})"
    write_file("engine/data/start.sh", f"{command}\nexec python3 engine.py\n")
    prepend_text("engine/engine.py", "import time\ntime.sleep(2)\n")
    result = run_engine(1, "--memory-limit 32", scenario=str(SMALL_SCENARIO))
    result.expect_status(3, symptom="^PASS")
