"""A connection from any service appears to come from the main service."""

from support.commands import run_campaign
from support.engines import create_process_project
from support.files import write_file
from support.outcome import check_outcome

MANIFEST = """version = 1
client = "engine"
services = [
    { name = "api", project = "engine/peer" },
    { name = "worker", project = "engine/peer" },
    { name = "database", project = "engine/peer" },
]
"""


def test_behavior(is_control: bool) -> None:
    create_process_project(__file__)
    write_file("syncsim.toml", MANIFEST)
    write_file("scenario.toml", "client_count = 1\nedit_count = 1\n")
    result = run_campaign(
        "--engine . --scenario scenario.toml --seed-count 3",
        f"--engine-option database:source={'api' if is_control else 'worker'}",
    )
    check_outcome(
        result.find_line("the peer has the address"),
        is_correct=bool(result.find_line("engine_error: accepted")),
        has_symptom=bool(result.find_line("engine_error: refused")),
    )
