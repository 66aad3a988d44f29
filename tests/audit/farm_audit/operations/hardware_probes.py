"""Probes a farm without load whose disks fail or stall, and whose links are slow or blocked."""

import itertools
import subprocess
import threading
from pathlib import Path

from ..checks.outputs import INCOMPLETE_STATUS
from ..client import PROGRESS_TIMEOUT_SECONDS
from ..evidence import Evidence
from ..history import Json, Probe
from ..local_farm import STORE_PORT, LocalFarm
from ..program import REPOSITORY, AuditError, probe_status, run_syncsim
from ..teams import upload_build
from ..workloads import Workload

TOPIC = "hardware"
LIBRARY_SOURCE = REPOSITORY / "crates/syncsim-cli/tests/end_to_end/stall_fsync.c"
HARDWARE_PORT = STORE_PORT + 6
SLOW_LINK_BYTES_PER_SECOND = 192 << 10
LARGE_SCENARIO_BYTES = 1 << 20


class HardwareProbes:
    def __init__(self, evidence: Evidence, farm: LocalFarm, workload: Workload) -> None:
        self._probes = evidence.probes
        self._farm = farm
        self._workload = workload
        self._config_file = farm.directory / "clients/default/client.toml"
        self._client = evidence.create_auxiliary_client(self._config_file, threading.Event())
        self._keys = (f"key-{number}" for number in itertools.count())
        self._campaigns: list[int] = []
        self._spec: Json = None

    def run_probes(self) -> None:
        for probe in (
            self._probe_stalled_disk,
            self._probe_failed_fsync,
            self._probe_lagging_node,
            self._probe_missing_blobs,
            self._probe_slow_links,
        ):
            probe(self._farm.wait_for_recovery(self._client))
            self._probe_catch_up(f"after {probe.__name__}", "5m", 0)
            for campaign in self._campaigns:
                arguments = {"campaign": campaign, "wait_millis": 0}
                status, _ = self._client.call_leader("get_campaign", arguments)
                self._add_probe(f"campaign {campaign} after {probe.__name__}", "ok", status)

    def _probe_stalled_disk(self, leader: str) -> None:
        """The first upload needs a leader that can save it."""
        flag_file = get_flag_file(self._farm, leader, "STALL_FLAG")
        flag_file.touch()
        self._spec = upload_build(self._workload, self._config_file, self._client)["spec"]
        self._submit_campaign(self._spec)
        self._probe_catch_up("with a stalled disk", "1s", INCOMPLETE_STATUS)
        flag_file.unlink()

    def _probe_failed_fsync(self, leader: str) -> None:
        process = self._farm.get_process(leader)
        process.may_exit = True
        flag_file = get_flag_file(self._farm, leader, "FAILURE_FLAG")
        flag_file.touch()
        self._submit_campaign(self._spec)
        status = process.wait_for_exit()
        self._farm.kill_node(leader)
        has_stopped = bool(status) and "disk I/O failed" in process.get_last_output()
        self._add_probe("a node stops with its message after a failed fsync", True, has_stopped)
        flag_file.unlink()
        self._farm.start_node(leader)

    def _probe_lagging_node(self, leader: str) -> None:
        follower = next(name for name in self._farm.stores if name != leader)
        self._farm.network.set_blocked_links((name, follower) for name in self._farm.stores)
        self._submit_campaign(self._spec)
        self._probe_catch_up("with a lagging node", "1s", INCOMPLETE_STATUS)
        self._farm.network.set_blocked_links([])

    def _probe_missing_blobs(self, leader: str) -> None:
        """A follower has every log entry, and copies the blobs over a slow link."""
        farm = self._farm
        follower = next(name for name in farm.stores if name != leader)
        farm.kill_node(follower)
        blob_files = list(farm.get_disk(follower).directory.glob("build-*"))
        for path in blob_files:
            path.unlink()
        farm.network.max_bytes_per_second = SLOW_LINK_BYTES_PER_SECOND
        farm.start_node(follower)
        command = ("farm", "status", self._config_file, "--wait", "2s")
        status = run_syncsim(*command, expected_statuses=(0, INCOMPLETE_STATUS)).returncode
        is_early = status == 0 and not all(path.exists() for path in blob_files)
        self._add_probe("farm status --wait ends while a node lacks a blob", False, is_early)
        farm.network.max_bytes_per_second = None

    def _probe_slow_links(self, leader: str) -> None:
        """One log entry takes over 5 s to reach a follower."""
        self._farm.network.max_bytes_per_second = SLOW_LINK_BYTES_PER_SECOND
        scenario = self._spec["scenario"]
        spec = {**self._spec, "scenario": scenario[0] + " " * LARGE_SCENARIO_BYTES + scenario[1:]}
        arguments = {"idempotency_key": next(self._keys), "spec": spec}
        node = self._farm.stores.index(leader) + 1
        # A resend would queue the entry again. The second call is for a change of the leader.
        reply = self._client.call_node(node, "submit_campaign", arguments, PROGRESS_TIMEOUT_SECONDS)
        if reply[0] != "ok":
            reply = self._client.call_leader("submit_campaign", arguments)
        self._add_probe("a large submission over slow links", "ok", reply[0])
        self._farm.network.max_bytes_per_second = None

    def _submit_campaign(self, spec: Json) -> None:
        arguments = {"idempotency_key": next(self._keys), "spec": spec}
        answer = self._client.fetch_answer("submit_campaign", arguments)
        self._campaigns.append(answer["overview"]["id"])

    def _probe_catch_up(self, circumstance: str, wait: str, expected_status: int) -> None:
        command = ("farm", "status", self._config_file, "--wait", wait)
        description = f"farm status --wait {circumstance}"
        self._probes.append(probe_status(TOPIC, description, [expected_status], *command))

    def _add_probe(self, description: str, expected: Json, actual: Json) -> None:
        self._probes.append(Probe(TOPIC, description, [expected], actual))


def get_flag_file(farm: LocalFarm, name: str, variable: str) -> Path:
    """While this file exists, node `name` has the fault `variable` of `LIBRARY_SOURCE`."""
    return farm.directory.absolute() / f"{name}.{variable}"


def preload_library(farm: LocalFarm) -> None:
    library_file = farm.directory.absolute() / "faults.so"
    try:
        subprocess.run(["cc", "-shared", "-fPIC", "-o", library_file, LIBRARY_SOURCE], check=True)
    except (OSError, subprocess.CalledProcessError) as error:
        raise AuditError(f"cannot compile {LIBRARY_SOURCE}: {error}") from error
    for name in farm.stores:
        farm.variables[name] = {"LD_PRELOAD": str(library_file)}
        for variable in ("STALL_FLAG", "FAILURE_FLAG"):
            farm.variables[name][variable] = str(get_flag_file(farm, name, variable))


def probe_hardware_faults(evidence: Evidence, workload: Workload) -> None:
    farm = LocalFarm(evidence.directory / "hardware", 3, HARDWARE_PORT)
    preload_library(farm)
    try:
        for name in farm.stores:
            farm.start_node(name)
        HardwareProbes(evidence, farm, workload).run_probes()
    finally:
        farm.kill_all_nodes()
