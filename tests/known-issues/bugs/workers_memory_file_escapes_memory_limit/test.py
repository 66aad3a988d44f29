"""The pages of a `memfd_create` file count towards no limit, so they can exhaust the machine."""

from support.engines import SMALL_SCENARIO, create_stdio_project, run_engine
from support.files import prepend_text

SOURCE = """import io, os
buffer = BUFFER
for _ in range(96): buffer.write(b"x" * (1 << 20))
"""


def test_behavior(is_control: bool) -> None:
    create_stdio_project()
    buffer = "io.BytesIO()" if is_control else 'open(os.memfd_create("buffer"), "wb")'
    prepend_text("engine/engine.py", SOURCE.replace("BUFFER", buffer))
    result = run_engine(1, "--memory-limit 32", scenario=str(SMALL_SCENARIO))
    result.expect_status(3, symptom="^PASS")
