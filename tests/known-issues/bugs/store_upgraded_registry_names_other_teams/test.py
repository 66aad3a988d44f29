"""A team that is added to a farm of release 0.2.0 while no node answers gets all names."""

from pathlib import Path

from support.commands import run_syncsim
from support.farm import Farm
from support.outcome import check_symptom
from support.releases import select_programs


def test_behavior(is_control: bool) -> None:
    with select_programs(is_released=not is_control):
        Farm()
    run_syncsim("farm add-team farm calendar")
    paths = Path("farm/clients/calendar").iterdir()
    file_names = [path.name for path in paths if b"search" in path.read_bytes()]
    check_symptom(f"the files {file_names} of team calendar name team search", bool(file_names))
