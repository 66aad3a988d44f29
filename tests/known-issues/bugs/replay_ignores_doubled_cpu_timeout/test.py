"""A failure that a campaign found with a doubled CPU timeout does not replay."""

from support.commands import run_syncsim
from support.engines import SMALL_SCENARIO, create_stdio_project, run_engine
from support.outcome import TimingError

IS_INTERMITTENT = True
# The first edit takes 3 s of CPU time, and then the engine crashes.
DEFECT = (
    'if request["type"] == "apply_edit": import time; '
    'all(iter(lambda: time.process_time() < 3, False)); raise ValueError("defect")'
)


def test_behavior(is_control: bool) -> None:
    create_stdio_project(DEFECT)
    cpu_timeout = "1m" if is_control else "1500ms"
    if run_engine(1, "--cpu-timeout", cpu_timeout, scenario=str(SMALL_SCENARIO)).status != 1:
        raise TimingError("no attempt of the campaign reached the defect")
    result = run_syncsim("replay output/failures/0.json", expected=(1, 3))
    result.expect_status(1, symptom="attempts_exhausted")
