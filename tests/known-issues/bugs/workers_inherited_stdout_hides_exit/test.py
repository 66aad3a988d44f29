"""An engine's crash is a `handler_timeout` if one of its children has inherited its stdout."""

from support.engines import SMALL_SCENARIO, create_stdio_project, run_engine
from support.files import prepend_text

IS_INTERMITTENT = True


def test_behavior(is_control: bool) -> None:
    create_stdio_project('assert request["type"] != "apply_edit"')
    stdout = "subprocess.DEVNULL" if is_control else "None"
    source = f'import subprocess\nsubprocess.Popen(["sleep", "600"], stdout={stdout})\n'
    prepend_text("engine/engine.py", source)
    result = run_engine(1, "--handler-timeout 1s", scenario=str(SMALL_SCENARIO))
    result.expect_status(1, symptom="handler_timeout")
