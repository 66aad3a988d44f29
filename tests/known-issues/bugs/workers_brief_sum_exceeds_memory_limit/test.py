"""The sum of an engine's processes can exceed `--memory-limit` between two measurements: up to
twice, or for less than 100 ms."""

from support.category import Category
from support.engines import SMALL_SCENARIO, create_stdio_project, run_engine
from support.files import prepend_text, write_file

CATEGORY = Category.WRONG_PASS
CHILD_SOURCE = 'import sys\nblock = b"x" * (32 << 20)\nprint(flush=True)\nsys.stdin.read()\n'
# All children hold their blocks at once.
START_SOURCE = """from subprocess import PIPE, Popen
children = [Popen(["python3", "data/child.py"], stdin=PIPE, stdout=PIPE) for _ in range(4)]
for child in children: child.stdout.readline()
"""
STOP_SOURCE = "for child in children: child.communicate()\n"


def test_behavior(is_control: bool) -> None:
    create_stdio_project()
    write_file("engine/data/child.py", CHILD_SOURCE)
    prepend_text("engine/engine.py", START_SOURCE + ("" if is_control else STOP_SOURCE))
    result = run_engine(1, "--memory-limit 96", scenario=str(SMALL_SCENARIO))
    result.expect_status(3, symptom="^PASS")
