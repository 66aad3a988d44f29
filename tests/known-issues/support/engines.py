"""Creates TypeScript and stdio projects in the directory `engine`."""

import json
import shutil
from pathlib import Path

from support.commands import CHECKOUT, Result, run_campaign, run_syncsim
from support.files import insert_after, write_file

CONFORMANCE = CHECKOUT / "tests/conformance"
SMALL_SCENARIO = CHECKOUT / "scenarios/small.toml"
TYPESCRIPT_SOURCE = Path("engine/src/engine.ts")


def run_engine(
    seed_count: int, *arguments: object, scenario: str = "engine/scenario.toml"
) -> Result:
    """Runs a campaign of the project `engine` into a new directory `output`."""
    shutil.rmtree("output", ignore_errors=True)
    options = f"--engine engine --scenario {scenario} --seed-count {seed_count} --execution-count 1"
    return run_campaign(options, *arguments)


def create_typescript_template() -> None:
    run_syncsim("init engine --language typescript")


def create_stdio_project(
    request_statement: str = "pass",
    *,
    directory: str = "engine",
    command: str = "python3 engine.py",
) -> None:
    """Copies the stdio host's Python engine, which runs `request_statement` for each `request`."""
    source = write_file(f"{directory}/engine.py", (CONFORMANCE / "python/engine.py").read_text())
    insert_after(source, "        request = json.loads(line)\n", f"        {request_statement}\n")
    write_file(f"{directory}/data/placeholder", "")
    write_file(
        f"{directory}/syncsim.toml",
        f'version = 1\ncommand = {json.dumps(command.split())}\nfiles = ["engine.py", "data"]\n',
    )
