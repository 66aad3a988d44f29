"""The teams that use the farm during the operations."""

import threading
from functools import partial

from ..client import Client
from ..command_team import COMMAND_TEAM, CommandTeam
from ..evidence import Evidence
from ..teams import ORDINARY_TEAMS, Team, probe_node, upload_build, upload_builds
from ..thread_group import ThreadGroup
from ..workloads import Workload
from .farm import OperatedFarm

LOAD_TEAMS = (*ORDINARY_TEAMS, COMMAND_TEAM)


class Load:
    """Submits `workloads` until `finish_campaigns`. Each load needs its own `seed`."""

    def __init__(
        self,
        farm: OperatedFarm,
        evidence: Evidence,
        threads: ThreadGroup,
        workloads: dict[str, Workload],
        seed: int,
    ) -> None:
        def create_client(team: str) -> Client:
            return Client(farm.get_json_config(team), evidence.calls, threads.abort)

        self._group = threads
        self._stop = threading.Event()
        config_file = farm.get_client_config(COMMAND_TEAM)
        uploader = evidence.create_auxiliary_client(
            farm.get_json_config(COMMAND_TEAM), threads.abort
        )
        self.specs = {
            key: upload_build(workload, config_file, uploader)["spec"]
            for key, workload in workloads.items()
        }
        upload_builds(workloads.values(), list(map(farm.get_client_config, ORDINARY_TEAMS)))
        self.teams = [
            Team(create_client(name), workloads, self.specs, seed, self._stop)
            for name in ORDINARY_TEAMS
        ]
        self.command_team = CommandTeam(
            evidence.directory / "commands",
            config_file,
            workloads,
            evidence.exports,
            evidence.probes,
            seed,
        )
        owner = self.teams[0]
        functions = [partial(team.run_campaigns) for team in self.teams]
        functions.append(partial(self.command_team.run_campaigns, self._stop))
        functions += [
            partial(probe_node, create_client(owner.name), node, owner, self._stop)
            for node in uploader.nodes
        ]
        self._threads = list(map(threads.start_thread, functions))

    def finish_campaigns(self) -> None:
        self._stop.set()
        self._group.join_threads(self._threads)

    def read_all_campaigns(self) -> None:
        for team in self.teams:
            team.read_all_campaigns()
