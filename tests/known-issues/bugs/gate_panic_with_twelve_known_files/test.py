"""`run --known-failures` panics if 12 known files look alike."""

from pathlib import Path

from support.commands import run_campaign
from support.files import write_file
from support.outcome import check_outcome


def test_behavior(is_control: bool) -> None:
    write_file("small.toml", "client_count = 3\nedit_count = 4\n")
    options = "--scenario small.toml --seed-count 20 --engine-option bug=status_stays_syncing"
    run_campaign(options, output_directory="old", shrinks_failures=True, expected=[1])
    paths = sorted(Path("old/failures").glob("*.json"))
    for index in range(11 if is_control else 12):
        write_file(f"known/{paths[index].name}", paths[index].read_text())
    result = run_campaign(
        options,
        "--first-seed 1000 --known-failures known --baseline old",
        shrinks_failures=True,
        expected=range(256),
    )
    panic = result.find_line("its example")
    check_outcome(
        f"exit status {result.status}: {panic}",
        is_correct=result.status <= 1,
        has_symptom=bool(panic),
    )
