"""Makes and restores a backup by the recipes of docs/operations.md."""

import shutil
import subprocess

from ..evidence import Evidence
from ..history import Restore, get_time_micros
from .farm import OperatedFarm

REGISTRY_FILE = "registry.json"


class Backup:
    """Creating it stops the store node `name` for a moment."""

    def __init__(self, farm: OperatedFarm, evidence: Evidence, name: str) -> None:
        self._farm = farm
        self._restores = evidence.restores
        self._name = name
        self._archive = evidence.directory / "backup.tar"
        self._start = get_time_micros()
        farm.wait_for_catch_up()
        farm.stop_node(name)
        self._end = get_time_micros()
        self._run_tar("-cSf", "data")
        farm.start_node(name)
        farm.wait_for_catch_up()

    def restore_stores(self) -> None:
        """Requires stopped workers."""
        farm = self._farm
        for name in farm.stores:
            farm.stop_node(name)
        start = get_time_micros()
        for name in farm.stores:
            shutil.rmtree(farm.get_disk(name).directory)
        for name in farm.stores + farm.workers:
            shutil.copy(
                farm.operator_directory / "authority" / REGISTRY_FILE, farm.directory / name
            )
        self._run_tar("-xf")
        for parent in (farm.operator_directory, farm.directory):
            for path in parent.glob("clients/*/state.json"):
                path.unlink()
        self._restores.append(Restore(self._start, self._end, start, get_time_micros()))
        for name in farm.stores:
            # A later fault must not roll a disk back to what the restore has discarded.
            shutil.rmtree(farm.directory / name / "backup")
            (farm.directory / name / "backup").mkdir()
            farm.start_node(name)
        farm.wait_for_catch_up()
        self._archive.unlink()

    def _run_tar(self, mode: str, *members: str) -> None:
        directory = self._farm.directory / self._name
        subprocess.run(["tar", mode, self._archive, "-C", directory, *members], check=True)
