"""A power loss undoes a finished `shrink`, and restores a complete run's private keys."""

from pathlib import Path

from support.commands import run_syncsim
from support.disk import build_sync_interposer
from support.files import write_file
from support.outcome import check_outcome


def test_behavior(is_control: bool) -> None:
    environment = build_sync_interposer() | {"SYNC_LOG": str(write_file("syncs.log", ""))}
    options = "--scenario quick --seed-count 12 --engine-option bug=ack_before_sync --jobs 2"
    run_syncsim(
        "run",
        options,
        "--max-shrink-count 0 --timeout 20m --output-directory output",
        expected=[1],
        env=environment,
    )
    directory = Path("output").resolve()
    # The control checks the directory of `run`, which proves that the interposer sees syncs.
    if not is_control:
        directory = Path("shrunk").resolve()
        directory.mkdir()
        failure_path = min(Path("output/failures").glob("*.json"))
        run_syncsim(
            "shrink", failure_path, "--jobs 2 --output shrunk/failure.json", env=environment
        )
    synced_paths = Path("syncs.log").read_text().splitlines()
    is_synced = str(directory) in synced_paths
    check_outcome(
        f"the directory {directory.name} of the new file was synced: {is_synced}",
        is_correct=is_synced,
        has_symptom=bool(synced_paths),
    )
