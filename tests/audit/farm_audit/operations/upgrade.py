"""Upgrades a farm of a released version node by node."""

import random
from collections.abc import Callable

from ..command_team import COMMAND_TEAM
from ..evidence import Evidence
from ..exports import read_export
from ..history import Probe
from ..program import probe_status, run_syncsim
from ..workloads import Workload
from .farm import OperatedFarm

TOPIC = "upgrade"
OLD_CLIENT_SEED_COUNT = 4


def upgrade_stores(
    farm: OperatedFarm, evidence: Evidence, generator: random.Random, run_fault: Callable[[], None]
) -> None:
    """Injects a fault in each mixed state, and takes the first node back once."""
    config_file = farm.get_client_config(COMMAND_TEAM)
    submission = ("campaign", "submit", "--farm", config_file, "--retry-timeout", "5m")
    farm.operator_program = None
    names = generator.sample(farm.stores, len(farm.stores))
    for name in names:
        description = f"a new client's submission before the upgrade of {name}"
        evidence.probes.append(probe_status(TOPIC, description, [4], *submission))
        if name == names[0]:
            _upgrade_and_go_back(farm, evidence, name)
        _upgrade_node(farm, name)
        farm.wait_for_catch_up()
        if name != names[-1]:
            run_fault()


def upgrade_workers(farm: OperatedFarm, names: list[str]) -> None:
    for name in names:
        _upgrade_node(farm, name)


def run_old_client(farm: OperatedFarm, evidence: Evidence, workload: Workload) -> None:
    """Runs a failing campaign whose failures only upgraded workers can shrink."""
    directory, seeds = evidence.directory / "old-client-run", workload.seeds[:OLD_CLIENT_SEED_COUNT]
    status = run_syncsim(
        *("run", *workload.options, "--farm", farm.get_client_config(COMMAND_TEAM)),
        *("--first-seed", seeds.start, "--seed-count", len(seeds), "--output-directory", directory),
        expected_statuses=(1,),
        program=workload.program,
    ).returncode
    evidence.exports.append(read_export(directory, "old client", workload.name, seeds, status))


def _upgrade_node(farm: OperatedFarm, name: str) -> None:
    farm.stop_node(name)
    del farm.programs[name]
    farm.start_node(name)


def _upgrade_and_go_back(farm: OperatedFarm, evidence: Evidence, name: str) -> None:
    released_program = farm.programs[name]
    _upgrade_node(farm, name)
    farm.wait_for_catch_up()
    farm.stop_node(name)
    farm.programs[name] = released_program
    farm.start_node(name)
    process = farm.get_process(name)
    process.may_exit = True
    has_failed = bool(process.wait_for_exit())
    farm.kill_node(name)
    description = "the old program refuses an upgraded data directory"
    evidence.probes.append(Probe(TOPIC, description, [True], has_failed, process.get_last_output()))
    farm.get_disk(name).wipe_files()
    farm.start_node(name)
    farm.wait_for_catch_up()
