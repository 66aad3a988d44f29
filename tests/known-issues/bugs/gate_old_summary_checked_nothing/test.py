"""A gated campaign of release 0.2.0 without a passing seed has exit status 3 in `compare`."""

from support.commands import run_campaign, run_syncsim
from support.files import write_file
from support.releases import select_programs

OPTIONS = "--scenario scenario.toml --seed-count 2 --engine-option bug=retry_after_close"
SCENARIO = """client_count = 2
edit_count = 60
duration = "10s"
swarm = false
connectivity.reset_count = 20
"""


def test_behavior(is_control: bool) -> None:
    write_file("scenario.toml", SCENARIO)
    with select_programs(is_released=not is_control):
        run_campaign(OPTIONS, output_directory="baseline", shrinks_failures=True, expected=[1])
        gate_options = "--known-failures baseline --baseline baseline"
        run_campaign(OPTIONS, gate_options, shrinks_failures=True, expected=[0])
    run_syncsim("compare baseline output", expected=(0, 3)).expect_pass(symptom="checked no")
