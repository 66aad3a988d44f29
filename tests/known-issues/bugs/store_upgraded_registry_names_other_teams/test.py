"""On a farm that an earlier release has created, a new team gets the names of all teams if no
store node answers `add-team` or one still runs that release, and from a node that missed the
command until it reaches a peer."""

from pathlib import Path

from support.category import Category
from support.commands import run_syncsim
from support.farm import Farm
from support.outcome import check_symptom
from support.releases import select_programs

CATEGORY = Category.DATA_LOSS_OR_LEAK


def test_behavior(is_control: bool) -> None:
    with select_programs(is_released=not is_control):
        Farm()
    run_syncsim("farm add-team farm calendar")
    paths = Path("farm/clients/calendar").iterdir()
    file_names = [path.name for path in paths if b"search" in path.read_bytes()]
    check_symptom(f"the files {file_names} of team calendar name team search", bool(file_names))
