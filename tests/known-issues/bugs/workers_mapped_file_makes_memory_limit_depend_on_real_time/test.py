"""With a mapped file, `memory_limit` depends on real time, and a later peak can be missed."""

from pathlib import Path

from support.category import Category
from support.engines import SMALL_SCENARIO, create_stdio_project, run_engine
from support.files import prepend_text

CATEGORY = Category.WRONG_FAILURE
IS_INTERMITTENT = True
SOURCE = """import mmap, time
with open("data/pages", "rb") as file, mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ) as pages:
    sum(pages[offset] for offset in range(0, len(pages), 1 << 16))
    time.sleep(DELAY_SECONDS)
"""


def test_behavior(is_control: bool) -> None:
    create_stdio_project()
    Path("engine/data/pages").write_bytes(bytes(64 << 20))
    prepend_text("engine/engine.py", SOURCE.replace("DELAY_SECONDS", "1" if is_control else "0"))
    result = run_engine(3, "--memory-limit 32", scenario=str(SMALL_SCENARIO))
    result.expect_pass(symptom="memory_limit")
