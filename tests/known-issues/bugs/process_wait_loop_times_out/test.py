"""A correct wait loop of the process host can be a `handler_timeout`."""

import shutil

from support.category import Category
from support.engines import CONFORMANCE, SMALL_SCENARIO, run_engine
from support.files import replace_text

CATEGORY = Category.WRONG_FAILURE
IS_INTERMITTENT = True
WAIT_SOURCE = """def sync_forever() -> None:
    results, iteration_count = [], 0
    threading.Thread(target=lambda: (time.sleep(0.01), results.append(1))).start()
    while not results:
        iteration_count += 1
"""


def test_behavior(is_control: bool) -> None:
    shutil.copytree(CONFORMANCE / "process/python", "engine")
    source = WAIT_SOURCE + ("        time.sleep(0.001)\n" if is_control else "")
    replace_text("engine/client.py", "def sync_forever() -> None:\n", source)
    result = run_engine(1, "--handler-timeout 2s", scenario=str(SMALL_SCENARIO))
    result.expect_pass(symptom="handler_timeout")
