"""`run --farm` ignores `--timeout` for 5 minutes if the farm fails during the export."""

import subprocess
from pathlib import Path

from support.commands import start_syncsim
from support.farm import start_farm
from support.files import write_file
from support.outcome import check_symptom, poll_until

IS_INTERMITTENT = True
OPTIONS = "--scenario small.toml --seed-count 20000 --execution-count 1 --output-directory output"


def test_behavior(is_control: bool) -> None:
    farm = start_farm()
    farm.start_worker("machine-1", 2)
    write_file("small.toml", 'client_count = 2\nedit_count = 2\nduration = "1s"\n')
    if not is_control:
        # The next `run` then starts with the export.
        farm.run_command("run --timeout 20m", OPTIONS)
        Path("output/summary.json").unlink()
    process = start_syncsim(
        "run --timeout 5s", OPTIONS, "--farm", farm.get_client_config(), stderr=subprocess.PIPE
    )
    print(next(iter(process.stderr or [])))
    farm.kill_process("store-1")
    has_exited = bool(poll_until(lambda: process.poll() is not None, 55))
    check_symptom(f"`run --timeout 5s` has exited after 55 s: {has_exited}", not has_exited)
