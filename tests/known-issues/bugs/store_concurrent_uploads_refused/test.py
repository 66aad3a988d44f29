"""Two concurrent submissions of one new build are both refused by an idle farm."""

import subprocess

from support.commands import run_syncsim, start_syncsim
from support.engines import create_stdio_project
from support.farm import start_farm
from support.files import write_file
from support.outcome import KnownFailure, TimingError
from support.proxy import Link, add_proxy

IS_INTERMITTENT = True


def test_behavior(is_control: bool) -> None:
    farm = start_farm()
    add_proxy(
        farm.get_client_config(),
        farm.ports[1],
        Link(latency_seconds=0.04),
        Link(latency_seconds=0.04),
    )
    create_stdio_project()
    # The leak needs two uploads that overlap blob by blob.
    for attempt in range(3):
        for index in range(400):
            write_file(f"engine/data/{index}.bin", f"{attempt:4}{index:4}" * (32 << 10))
        run_syncsim(f"build engine --output {attempt}.build")
        processes = []
        for _ in range(2):
            processes.append(
                start_syncsim(
                    f"campaign submit --engine {attempt}.build --scenario quick --seed-count 10",
                    "--farm",
                    farm.get_client_config(),
                    stderr=subprocess.PIPE,
                )
            )
            if is_control:
                processes[-1].wait()
        for process in processes:
            error = process.communicate()[1]
            if "unfinished uploads" in error:
                raise KnownFailure(error)
            if process.returncode != 0:
                raise TimingError(f"`campaign submit` exited with {process.returncode}: {error}")
