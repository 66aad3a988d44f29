"""Creates JavaScript, process and stdio projects in the directory `engine`."""

import json
import os
import random
import shutil
from pathlib import Path

from support.commands import CHECKOUT, Result, run_campaign, run_syncsim
from support.files import FIXTURES, copy_directory, insert_after, write_file
from support.outcome import SetupError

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


def check_saved_failures(environment: dict[str, str] | None = None) -> None:
    """The known failure is a file of `output` whose replay has another trace hash."""
    if not list(Path("output/failures").glob("*.json")):
        raise SetupError("output/failures has no file")
    result = run_syncsim("replay output --timeout 20m", expected=(1, 3), env=environment)
    result.expect_status(1, symptom="HARNESS ERROR nondeterminism")


def create_typescript_template() -> None:
    run_syncsim("init engine --language typescript")


def create_javascript_project(test_path: str, fixture: str = "", **settings: str) -> None:
    """Copies the files of `fixture`, and then those beside `test_path`."""
    if fixture:
        copy_directory(FIXTURES / fixture, "engine")
    copy_directory(Path(test_path).parent, "engine")
    manifest = {"type": "module", "syncsim": {"entry": "engine.js", **settings}}
    write_file("engine/package.json", json.dumps(manifest))


def create_process_project(test_path: str, fixture: str = "") -> None:
    """Copies the process host's Python engine, `fixture`, and the files beside `test_path`."""
    copy_directory(CONFORMANCE / "process/python", "engine")
    if fixture:
        copy_directory(FIXTURES / fixture, "engine")
    copy_directory(Path(test_path).parent, "engine")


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


def create_large_project(file_count: int, total_bytes: int) -> None:
    """Creates a stdio project with `file_count` incompressible files."""
    create_stdio_project()
    for index in range(file_count):
        content = random.Random(index).randbytes(total_bytes // file_count)
        Path(f"engine/data/{index}.bin").write_bytes(content)


def create_runtime(directory: str, name: str, command: str) -> dict[str, str]:
    """Writes a script `name` that executes `command`. Returns an environment that finds it."""
    path = write_file(f"{directory}/bin/{name}", f"#!/bin/sh\nexec {command}\n")
    path.chmod(0o755)
    return os.environ | {"PATH": f"{path.parent}:{os.environ['PATH']}"}


def create_project_with_runtimes() -> tuple[dict[str, str], dict[str, str]]:
    """Returns the environments of an intact runtime and of one in which every edit fails."""
    create_stdio_project(
        'assert request["type"] != "apply_edit" or "--damaged" not in sys.argv',
        command="engine-runtime engine.py",
    )
    python = Path(shutil.which("python3") or "python3").resolve()
    return (
        create_runtime("intact", "engine-runtime", f'{python} "$@"'),
        create_runtime("damaged", "engine-runtime", f'{python} "$@" --damaged'),
    )
