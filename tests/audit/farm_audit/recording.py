"""Runs the load, and the faults of a local farm, and records the history."""

import threading
from collections.abc import Callable, Iterable
from functools import partial
from pathlib import Path

from .client import Client
from .command_team import COMMAND_TEAM, CommandTeam
from .evidence import Evidence
from .expiry_team import EXPIRY_TEAM, EXPIRY_WORKLOADS, RETENTION_POLICY, ExpiryTeam
from .faults import FaultInjector
from .history import Json
from .local_farm import LocalFarm
from .program import run_syncsim
from .request_probes import RequestProber, read_build_chunks
from .task_team import TASK_TEAM, TaskTeam
from .teams import (
    DURATION_TEAM,
    DURATION_WORKLOADS,
    ORDINARY_TEAMS,
    TEAMS,
    Team,
    probe_node,
    upload_build,
    upload_builds,
)
from .thread_group import ThreadGroup
from .workloads import Workload, build_audit_engine, select_scenario


class Recorder(ThreadGroup):
    def __init__(self, evidence: Evidence, farm_directory: Path, seed: int) -> None:
        super().__init__()
        self._evidence = evidence
        self._farm_directory = farm_directory
        self._seed = seed
        for team in (*TEAMS, COMMAND_TEAM, TASK_TEAM, DURATION_TEAM, EXPIRY_TEAM):
            if not self._get_config_file(team).exists():
                run_syncsim("farm", "add-team", farm_directory, team)

    def record_history(
        self,
        workloads: dict[str, Workload],
        duration_seconds: float,
        farm: LocalFarm | None,
        background_tasks: Iterable[Callable[[], None]],
    ) -> None:
        """`background_tasks` start with the load, and may outlast it."""
        evidence = self._evidence
        task_config_file = self._get_config_file(TASK_TEAM)
        task_client = evidence.create_auxiliary_client(task_config_file, self.abort)
        task_team = TaskTeam(
            evidence.directory / "tasks", task_config_file, task_client, evidence.probes, self._seed
        )
        if farm:
            farm.append_store_config(RETENTION_POLICY)
            for name in farm.stores:
                farm.start_node(name)
        uploader = (self._get_config_file(TEAMS[0]), self._create_client(TEAMS[0]))
        campaigns = {name: upload_build(item, *uploader) for name, item in workloads.items()}
        upload_builds(workloads.values(), list(map(self._get_config_file, TEAMS[1:])))
        for team_name, names in (
            (DURATION_TEAM, DURATION_WORKLOADS),
            (EXPIRY_TEAM, EXPIRY_WORKLOADS),
        ):
            upload_builds(map(workloads.__getitem__, names), [self._get_config_file(team_name)])
        specs = {name: campaign["spec"] for name, campaign in campaigns.items()}
        teams = [
            Team(self._create_client(name), workloads, specs, self._seed, self.stop)
            for name in (*TEAMS, DURATION_TEAM)
        ]
        *ordinary_teams, flooding_team, duration_team = teams
        expiry_config_file = self._get_config_file(EXPIRY_TEAM)
        expiry_client = Client(expiry_config_file, evidence.expiry_calls, self.abort)
        expiry_team = ExpiryTeam(expiry_client, workloads, specs, self._seed)
        print(f"running the load for {duration_seconds} s", flush=True)
        threads = list(map(self.start_thread, background_tasks))
        threads += [self.start_thread(team.run_campaigns) for team in ordinary_teams]
        threads.append(self.start_thread(flooding_team.flood_queue))
        threads += self._start_probes(teams[0])
        threads += self._start_request_probes(campaigns)
        command_team = CommandTeam(
            evidence.directory / "commands",
            self._get_config_file(COMMAND_TEAM),
            workloads,
            evidence.exports,
            evidence.probes,
            self._seed,
        )
        threads.append(self.start_thread(partial(command_team.run_campaigns, self.stop)))
        threads.append(self.start_thread(partial(task_team.run_commands, self.stop)))
        if farm:
            # Without workers the queue fills up, however fast the machine is.
            while not flooding_team.has_flooded.wait(0.1) and not self.abort.is_set():
                continue
            for name in farm.workers:
                farm.start_node(name)
            threads.append(self.start_thread(partial(expiry_team.run_campaigns, self.stop)))
        threads.append(self.start_thread(duration_team.run_campaigns_with_durations))
        if farm:
            client = self._create_client(TEAMS[0])
            injector = FaultInjector(
                farm, client, evidence.faults, evidence.probes, self._seed, self.stop
            )
            threads.append(self.start_thread(injector.run_faults))
        try:
            self.abort.wait(duration_seconds)
            self.stop.set()
            self.join_threads(threads)
        except BaseException:
            self.abort_threads()
            if farm:
                threads[-1].join(timeout=20)
            raise
        if not self.abort.is_set():
            readers = [team.read_all_campaigns for team in teams]
            readers.append(command_team.export_retained_campaigns)
            arguments = (expiry_config_file, evidence.directory / "expiry", evidence.probes)
            readers.append(partial(expiry_team.read_all_campaigns, *arguments))
            self.join_threads(list(map(self.start_thread, readers)))

    def _get_config_file(self, team: str) -> Path:
        return self._farm_directory / "clients" / team / "client.toml"

    def _create_client(self, team: str) -> Client:
        return Client(self._get_config_file(team), self._evidence.calls, self.abort)

    def _start_probes(self, owner: Team) -> list[threading.Thread]:
        return [
            self.start_thread(
                partial(probe_node, self._create_client(team), node, owner, self.stop)
            )
            for node in self._create_client(owner.name).nodes
            for team in ORDINARY_TEAMS[:2]
        ]

    def _start_request_probes(self, campaigns: dict[str, Json]) -> list[threading.Thread]:
        config_file = self._get_config_file(TEAMS[0])
        private_file = self._evidence.directory / "private.build"
        build_audit_engine(private_file, "private")
        options = ("--engine", str(private_file), *select_scenario("engine"))
        private_workload = Workload("private", options, range(1), 0)
        uploader = self._evidence.create_auxiliary_client(config_file, self.abort)
        private_campaign = upload_build(private_workload, config_file, uploader)
        prober = RequestProber(
            partial(self._evidence.create_auxiliary_client, config_file, self.abort),
            self._farm_directory,
            owner=TEAMS[0],
            other_team=TEAMS[1],
            campaign=campaigns["correct"]["overview"]["id"],
            spec=campaigns["correct"]["spec"],
            private_build=private_campaign["spec"]["build"],
            log=self._evidence.probes,
        )
        other_farm = self._evidence.directory / "other-farm"
        builds = [campaigns[name]["spec"]["build"] for name in ("correct", "mutated")]
        client = self._create_client(TEAMS[0])
        return [
            self.start_thread(partial(prober.run_probes, other_farm, self.stop)),
            self.start_thread(partial(read_build_chunks, client, builds, self._seed, self.stop)),
        ]
