"""Probes farms of one store node, which have no load."""

import contextlib
import resource
import shutil
import socket
import threading
from collections.abc import Iterator
from dataclasses import replace
from pathlib import Path

from ..checks.outputs import INCOMPLETE_STATUS
from ..client import Client
from ..evidence import Evidence
from ..history import Json, Probe
from ..local_farm import STORE_PORT
from ..program import AuditError, probe_status, run_syncsim
from ..teams import upload_build
from ..workloads import Workload
from .farm import OperatedFarm
from .lost_campaigns import INVALID_INPUT_STATUS, TOPIC, LostCampaigns

TEAM = "audit-lost"
ONLY_NODE_PORT = STORE_PORT + 5
DESCRIPTOR_COUNT = 128


class SingleNodeFarm(OperatedFarm):
    def __init__(self, directory: Path, port: int, program: Path | None = None) -> None:
        super().__init__(directory / "farm", directory / "operator", 1, program, port)
        self.add_team(TEAM)

    def start_nodes(self) -> None:
        for name in (*self.stores, self.workers[0]):
            self.start_node(name)
        self.wait_for_catch_up()

    def record_probes(self, evidence: Evidence, probes: Iterator[Probe]) -> None:
        """The nodes run while `probes` yields."""
        try:
            self.start_nodes()
            for probe in probes:
                evidence.probes.append(probe)
        finally:
            self.kill_all_nodes()

    def create_client(self, evidence: Evidence) -> Client:
        return evidence.create_auxiliary_client(self.get_json_config(TEAM), threading.Event())

    def upload_build(self, evidence: Evidence, workload: Workload) -> Json:
        """Returns the specification of the campaign that this submits."""
        config_file = self.get_client_config(TEAM)
        return upload_build(workload, config_file, self.create_client(evidence))["spec"]

    def lose_campaigns(self, evidence: Evidence, lost: LostCampaigns, passing: Workload) -> None:
        self.start_nodes()
        # `reuse_sequence_numbers` needs the first number for the same upload.
        self.upload_build(evidence, passing)
        lost.run_complete_campaign()
        self.kill_node(self.workers[0])
        lost.submit_unfinished_campaign()
        self.kill_all_nodes()

    def reuse_sequence_numbers(
        self, evidence: Evidence, lost: LostCampaigns, passing: Workload
    ) -> list[int]:
        spec = self.upload_build(evidence, passing)
        return lost.reuse_sequence_numbers(self.create_client(evidence), spec)


def probe_new_farm(evidence: Evidence, workloads: dict[str, Workload]) -> None:
    """Creates another farm with the same address, paths and team."""
    directory = evidence.directory / "new-farm"
    farm = SingleNodeFarm(directory / "site", STORE_PORT + 1)
    lost = LostCampaigns(evidence, directory, farm.get_client_config(TEAM), workloads["buggy"])
    try:
        farm.lose_campaigns(evidence, lost, workloads["correct"])
        old_client = shutil.copytree(farm.get_client_config(TEAM).parent, directory / "old-client")
        shutil.rmtree(directory / "site")
        farm = SingleNodeFarm(directory / "site", STORE_PORT + 1)
        farm.start_nodes()
        successors = farm.reuse_sequence_numbers(evidence, lost, workloads["correct"])
        lost.probe_ids(farm.create_client(evidence), successors)
        lost.resume_runs(may_refuse=True)
        command = ("campaign", "status", successors[-1], "--farm", old_client / "client.toml")
        expected = [INVALID_INPUT_STATUS, INCOMPLETE_STATUS]
        description = "a client of the previous farm"
        evidence.probes.append(
            probe_status(TOPIC, description, expected, *command, "--retry-timeout", "1s")
        )
    finally:
        farm.kill_all_nodes()


def probe_only_node(evidence: Evidence, workloads: dict[str, Workload]) -> None:
    """The node gets more connections than it has file descriptors, and is then replaced."""
    farm = SingleNodeFarm(evidence.directory / "only-node", ONLY_NODE_PORT)
    [name] = farm.stores
    try:
        farm.start_nodes()
        chunk = {"build": farm.upload_build(evidence, workloads["correct"])["build"], "index": 0}
        client = farm.create_client(evidence)
        client.call_node(1, "get_node_status", None)
        process = farm.get_process(name)
        process.set_limit(resource.RLIMIT_NOFILE, DESCRIPTOR_COUNT)
        with contextlib.ExitStack() as connections:
            address = (farm.list_addresses()[0].partition(":")[0], ONLY_NODE_PORT)
            for _ in range(2 * DESCRIPTOR_COUNT):
                connections.enter_context(socket.create_connection(address))
            status, _ = client.call_node(1, "get_build_chunk", chunk)
        evidence.probes.append(Probe("stops", "a chunk beside idle connections", ["ok"], status))
        farm.wait_for_catch_up()
        process.may_exit = True
        new_address = farm.assign_address(name, is_new=True)
        farm.run_operation("replace-node", "--node", 1, "--address", new_address)
        has_stopped = bool(process.wait_for_exit())
        evidence.probes.append(Probe("stops", "the replaced only node stops", [True], has_stopped))
    finally:
        farm.kill_all_nodes()


def probe_reused_ids(evidence: Evidence, released_workloads: dict[str, Workload]) -> None:
    """A released farm reuses whole IDs after a restore. It is upgraded before the runs resume."""
    directory = evidence.directory / "reused-ids"
    workload = _pin_build(released_workloads["buggy"], directory / "pinned")
    farm = SingleNodeFarm(directory / "site", STORE_PORT + 2, workload.program)
    lost = LostCampaigns(evidence, directory, farm.get_client_config(TEAM), workload)
    try:
        farm.lose_campaigns(evidence, lost, released_workloads["correct"])
        farm.get_disk(farm.stores[0]).roll_back_files()
        for path in directory.glob("site/*/clients/*/state.json"):
            path.unlink()
        farm.start_nodes()
        farm.reuse_sequence_numbers(evidence, lost, released_workloads["correct"])
        farm.kill_all_nodes()
        farm.programs, farm.operator_program = {}, None
        farm.start_nodes()
        lost.resume_runs(may_refuse=False)
    finally:
        farm.kill_all_nodes()


def _pin_build(workload: Workload, directory: Path) -> Workload:
    """Selects the build and scenario by their files, which mean the same in every release."""
    arguments = ("run", *workload.options, "--seed-count", 1, "--max-shrink-count", 0, "--jobs", 1)
    result = run_syncsim(
        *(*arguments, "--output-directory", directory),
        expected_statuses=(0, 1, 3),
        program=workload.program,
    )
    # The only seed may pass without a judged edit. Any other harness error is a fault.
    if result.returncode == 3 and "The campaign checked nothing" not in result.stdout:
        raise AuditError(f"{result.args} exited with status 3: {result.stdout[-2000:]}")
    [build_file] = directory.glob("builds/*")
    options = ("--engine", str(build_file), "--scenario", str(directory / "scenario.toml"))
    return replace(workload, options=options)
