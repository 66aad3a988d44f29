"""Makes and restores a backup by the recipes of docs/farm/operations.md."""

import shutil
import subprocess
import time

from ..client import PROGRESS_TIMEOUT_SECONDS
from ..evidence import Evidence
from ..history import Probe, Restore, get_time_micros
from ..program import AuditError, run_syncsim
from .farm import OperatedFarm
from .lost_campaigns import TOPIC

REGISTRY_FILE = "registry.json"
ABANDONED_MESSAGE = "a history that the farm has abandoned"


class Backup:
    """Creating it stops the store node `name` for a moment."""

    def __init__(self, farm: OperatedFarm, evidence: Evidence, name: str) -> None:
        self._farm = farm
        self._restores = evidence.restores
        self._name = name
        self._archive = evidence.directory / "backup.tar"
        self._abandoned_directory = evidence.directory / "abandoned-data"
        self._probes = evidence.probes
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
        farm.get_disk(self._name).directory.rename(self._abandoned_directory)
        farm.get_disk(self._name).wipe_files()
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
            # Only `roll_back_across_restore` expects the stop that such a disk causes.
            shutil.rmtree(farm.directory / name / "backup")
            (farm.directory / name / "backup").mkdir()
            farm.start_node(name)
        farm.wait_for_catch_up()
        self._archive.unlink()

    def roll_back_across_restore(self) -> None:
        """One node gets its disk from before the restore. It must stop, or replace that data."""
        farm, name = self._farm, self._name
        farm.wait_for_catch_up()
        farm.kill_node(name)
        disk = farm.get_disk(name)
        shutil.rmtree(disk.directory)
        self._abandoned_directory.rename(disk.directory)
        farm.start_node(name)
        process = farm.get_process(name)
        process.may_exit = True
        command = ("farm", "status", farm.operator_directory, "--wait", "1s")
        deadline = time.monotonic() + PROGRESS_TIMEOUT_SECONDS
        while process.get_exit_status() is None:
            if run_syncsim(*command, expected_statuses=(0, 4)).returncode == 0:
                process.may_exit = False
                return
            if time.monotonic() > deadline:
                raise AuditError(f"{name} neither stopped nor caught up after its rollback")
        output = process.get_last_output()
        description = "a disk from before the restore stops its node with its message"
        self._probes.append(Probe(TOPIC, description, [True], ABANDONED_MESSAGE in output, output))
        farm.kill_node(name)
        disk.wipe_files()
        farm.start_node(name)
        farm.wait_for_catch_up()

    def _run_tar(self, mode: str, *members: str) -> None:
        directory = self._farm.directory / self._name
        subprocess.run(["tar", mode, self._archive, "-C", directory, *members], check=True)
