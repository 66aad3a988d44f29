"""Takes one farm through an upgrade, the procedures and a restore, and records the history."""

import json
import random
import shutil
import threading
import time
from collections.abc import Callable
from dataclasses import replace
from functools import partial
from pathlib import Path

from ..checks.outputs import INCOMPLETE_STATUS
from ..client import Client
from ..evidence import Evidence
from ..faults import FaultInjector
from ..history import Probe
from ..program import ALL_STATUSES, AuditError, probe_status, run_syncsim
from ..teams import ORDINARY_TEAMS, submit_seed
from ..thread_group import ThreadGroup
from ..workloads import (
    MIN_FULL_RUN_SECONDS,
    RELEASED_PREFIX,
    Workload,
    create_workloads,
    run_baseline,
)
from .certificates import CertificateProcedures
from .discard import probe_dependent_results, probe_discard
from .farm import OperatedFarm
from .hardware_probes import probe_hardware_faults
from .load import LOAD_TEAMS, Load
from .lost_campaigns import INVALID_INPUT_STATUS, TOPIC, LostCampaigns
from .replacement import ReplacementProcedures
from .restore import Backup
from .revoked_certificates import RevokedCertificates
from .shared_builds import probe_shared_builds
from .single_node_probes import TEAM as LOST_TEAM
from .single_node_probes import probe_new_farm, probe_only_node, probe_reused_ids
from .upgrade import run_old_client, upgrade_stores, upgrade_workers

# The faults that need no proxy.
FAULT_KINDS = (
    "kill_minority",
    "wipe_minority",
    "roll_back_minority",
    "kill_majority",
    "kill_all_and_lose_minority",
    "pause_minority",
    "pause_majority",
    "kill_workers",
    "pause_workers",
    "corrupt_stopped_minority",
    "fill_minority",
)
# The share of the procedures and upgrade steps that a fault follows in a run under a minute.
SMOKE_TEST_FAULT_SHARE = 0.2


def _select_workloads(seed: int, program: Path | None) -> dict[str, Workload]:
    """The campaigns that are canceled use the correct engine, which saves a baseline."""
    workloads = create_workloads(seed, 0, build_file=Path())
    prefix = RELEASED_PREFIX if program else ""
    selection = {
        key: replace(workloads[key], name=prefix + key, program=program)
        for key in ("correct", "buggy")
    }
    return selection | {"slow": replace(selection["correct"], weight=0)}


def record_operations(
    evidence: Evidence,
    seed: int,
    store_count: int,
    duration_seconds: float,
    released_program: Path | None,
) -> None:
    directory = evidence.directory / "farm"
    farm = OperatedFarm(directory, evidence.operator_directory, store_count, released_program)
    recorder = OperationsRecorder(farm, evidence, seed, duration_seconds)
    try:
        recorder.record_history(released_program)
    except AuditError as error:
        if not recorder.errors:
            recorder.errors.append(str(error))
    finally:
        recorder.abort_threads()
        farm.kill_all_nodes()
        recorder.join_threads(recorder.probe_threads)
    evidence.errors_file.write_text(json.dumps(recorder.errors))


class OperationsRecorder(ThreadGroup):
    def __init__(
        self, farm: OperatedFarm, evidence: Evidence, seed: int, duration_seconds: float
    ) -> None:
        super().__init__()
        for team in (*LOAD_TEAMS, LOST_TEAM):
            farm.add_team(team)
        self.probe_threads: list[threading.Thread] = []
        self._farm = farm
        self._evidence = evidence
        self._seed = seed
        self._duration_seconds = duration_seconds
        self._is_full_run = duration_seconds >= MIN_FULL_RUN_SECONDS
        self._random = random.Random(f"operations {seed}")
        self._workloads = _select_workloads(seed, None)
        self._client = Client(farm.get_json_config(ORDINARY_TEAMS[0]), evidence.calls, self.abort)
        self._injector = FaultInjector(
            farm, self._client, evidence.faults, evidence.probes, seed, self.stop
        )
        self._revoked = RevokedCertificates(farm, evidence, self)

    def record_history(self, released_program: Path | None) -> None:
        farm, evidence = self._farm, self._evidence
        self._start_probes(self._workloads, probe_new_farm, probe_only_node, probe_discard)
        if not released_program:
            for probe in (
                partial(probe_hardware_faults, evidence, self._workloads["correct"]),
                partial(probe_dependent_results, evidence, self._workloads),
                partial(probe_shared_builds, evidence, self._workloads),
            ):
                self.probe_threads.append(self.start_thread(probe))
        for name in farm.stores + farm.workers:
            farm.start_node(name)
        load = self._upgrade_farm(released_program) if released_program else self._start_load()
        self.start_thread(partial(self._revoked.probe_continuously, self._seed))
        correct_build = (self._workloads["correct"], load.specs["correct"])
        certificates = CertificateProcedures(
            farm, evidence, self, self._revoked, *correct_build, self._random
        )
        replacements = ReplacementProcedures(
            farm, evidence, self._client, self._revoked, self._random
        )
        procedures = certificates.list_procedures(self._is_full_run)
        procedures += replacements.list_procedures(self._is_full_run)
        deadline = time.monotonic() + self._duration_seconds
        is_first_round = True
        while is_first_round or time.monotonic() < deadline:
            for procedure in self._random.sample(procedures, len(procedures)):
                if is_first_round or time.monotonic() < deadline:
                    self._run_procedure(procedure)
            is_first_round = False
        self._restore_backup(load, certificates)
        self.join_threads(self.probe_threads)
        farm.verify_processes()

    def _report_step(self, description: str) -> None:
        if self.abort.is_set():
            raise AuditError("the load has failed")
        print(f"{time.strftime('%T')} {description}", flush=True)

    def _start_probes(
        self,
        workloads: dict[str, Workload],
        *probes: Callable[[Evidence, dict[str, Workload]], None],
    ) -> None:
        """Runs the baselines of `workloads` and then `probes`, beside the farm."""

        def run_probes() -> None:
            for key in ("correct", "buggy"):
                run_baseline(workloads[key], self._evidence.directory)
            for probe in probes:
                probe(self._evidence, workloads)

        self.probe_threads.append(self.start_thread(run_probes))

    def _start_load(self, workloads: dict[str, Workload] | None = None) -> Load:
        seed = self._random.getrandbits(32)
        return Load(self._farm, self._evidence, self, workloads or self._workloads, seed)

    def _run_fault(self) -> None:
        if self._is_full_run or self._random.random() < SMOKE_TEST_FAULT_SHARE:
            kind = self._random.choice(FAULT_KINDS)
            self._report_step(f"fault {kind}")
            self._injector.run_fault(kind)
            self._farm.wait_for_recovery(self._client)

    def _run_procedure(self, procedure: Callable[[], None]) -> None:
        self._farm.wait_for_recovery(self._client)
        function = procedure.func if isinstance(procedure, partial) else procedure
        self._report_step(function.__name__)
        procedure()
        self._farm.wait_for_recovery(self._client)
        self._revoked.probe_all_nodes()
        self._run_fault()

    def _upgrade_farm(self, released_program: Path) -> Load:
        """Returns the load of the new clients. That of the old ones lasts throughout."""
        farm = self._farm
        workloads = _select_workloads(self._seed, released_program)
        self._start_probes(workloads, probe_reused_ids)
        old_load = self._start_load(workloads)
        self._report_step("upgrade_stores")
        upgrade_stores(farm, self._evidence, self._random, self._run_fault)
        self._report_step("upgrade_workers")
        upgrade_workers(farm, farm.workers[:1])
        new_load = self._start_load()
        self._run_fault()
        upgrade_workers(farm, farm.workers[1:])
        old_load.finish_campaigns()
        run_old_client(farm, self._evidence, workloads["buggy"])
        old_load.read_all_campaigns()
        old_load.command_team.program = None
        old_load.command_team.export_retained_campaigns()
        return new_load

    def _restore_backup(self, load: Load, certificates: CertificateProcedures) -> None:
        farm, evidence = self._farm, self._evidence
        farm.wait_for_recovery(self._client)
        self._report_step("make_backup")
        config_file = farm.get_client_config(LOST_TEAM)
        # An idle team may know no current address or authority. The others must learn both.
        stale_teams = [name for name in ORDINARY_TEAMS if not farm.has_current_address(name)]
        for name in (LOST_TEAM, *stale_teams):
            new_file = farm.get_client_config(name).with_name("registry.new")
            shutil.copy(farm.operator_directory / "authority/registry.json", new_file)
            new_file.replace(new_file.with_suffix(".json"))
        submit_seed(self._workloads["correct"], config_file)
        backup = Backup(farm, evidence, self._random.choice(farm.stores))
        directory = evidence.directory / "restore"
        lost = LostCampaigns(evidence, directory, config_file, self._workloads["buggy"])
        lost.run_complete_campaign()
        # The backup has neither these campaigns nor this revocation.
        late_load = self._start_load()
        certificates.revoke_team()
        for item in (load, late_load):
            item.finish_campaigns()
            item.read_all_campaigns()
            item.command_team.export_retained_campaigns()
        for name in farm.workers:
            farm.stop_node(name)
        lost.submit_unfinished_campaign()
        self._report_step("restore_backup")
        waiter = self._start_waiting_client(config_file, lost.ids[-1])
        old_config_file = farm.copy_directory(config_file.parent) / config_file.name
        backup.restore_stores()
        # Without workers, a lost verdict is not computed again before it is read.
        for item in (load, late_load):
            item.read_all_campaigns()
        self._revoked.probe_all_nodes()
        for name in farm.workers:
            farm.start_node(name)
        client = evidence.create_auxiliary_client(farm.get_json_config(LOST_TEAM), self.abort)
        successors = lost.reuse_sequence_numbers(client, load.specs["correct"])
        new_load = self._start_load()
        lost.probe_ids(client, successors)
        lost.resume_runs(may_refuse=False)
        backup.roll_back_across_restore()
        self._run_fault()
        self.join_threads([waiter])
        for team in load.teams:
            team.wait_for_all_campaigns()
        new_load.finish_campaigns()
        new_load.read_all_campaigns()
        new_load.command_team.export_retained_campaigns()
        self._revoked.probe_all_nodes()
        self._probe_old_client(old_config_file)

    def _probe_old_client(self, config_file: Path) -> None:
        """It has its `state.json` from before the restore, and has been idle since."""
        command = ("campaign", "list", "--farm", config_file, "--retry-timeout", "5m")
        output = run_syncsim(*command, expected_statuses=ALL_STATUSES).stderr
        description = "a client with old state reports the loss"
        is_reported = "lost confirmed data" in output
        self._evidence.probes.append(Probe(TOPIC, description, [True], is_reported, output))

    def _start_waiting_client(self, config_file: Path, campaign: int) -> threading.Thread:
        """It runs throughout the restore, and keeps its `state.json`."""
        own_config_file = self._farm.copy_directory(config_file.parent) / config_file.name
        command = ("campaign", "wait", campaign, "--farm", own_config_file)
        expected = [INVALID_INPUT_STATUS, INCOMPLETE_STATUS]

        def wait_for_campaign() -> None:
            description = "a wait that lasts through the restore"
            self._evidence.probes.append(probe_status(TOPIC, description, expected, *command))

        return self.start_thread(wait_for_campaign)
