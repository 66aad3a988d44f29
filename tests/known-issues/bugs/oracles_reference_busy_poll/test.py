"""The reference engine fails `endless_messages` on a fast network."""

from pathlib import Path

from support.commands import run_campaign
from support.files import write_file


def test_behavior(is_control: bool) -> None:
    scenario = Path(__file__).with_name("scenario.toml").read_text()
    write_file("scenario.toml", scenario.replace('"200us"', '"10ms"') if is_control else scenario)
    run_campaign("--scenario scenario.toml --seed-count 20 --execution-count 1").expect_pass(
        symptom="endless_messages"
    )
