"""On a farm, `trace` exits with 2 for a plan of 300,000 edits. The gate has the same limit."""

from support.farm import start_farm
from support.files import write_file

IS_INTERMITTENT = True


def test_behavior(is_control: bool) -> None:
    edit_count = 300 if is_control else 300_000
    write_file(
        "scenario.toml",
        f'client_count = 2\nedit_count = {edit_count}\nduration = "2d"\nswarm = false\n',
    )
    farm = start_farm()
    farm.start_worker("worker")
    result = farm.run_command("trace --seed 0 --scenario scenario.toml", expected=(0, 2))
    result.expect_pass(symptom="after compression")
