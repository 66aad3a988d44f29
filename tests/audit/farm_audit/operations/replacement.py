"""Replaces a store node while its old machine runs, is paused, or returns later."""

import random
import shutil
import time
from collections.abc import Callable
from functools import partial
from pathlib import Path

from ..client import PROGRESS_TIMEOUT_SECONDS, Client
from ..evidence import Evidence
from ..history import Probe
from ..program import AuditError, probe_status
from .farm import OperatedFarm
from .revoked_certificates import RevokedCertificates

TOPIC = "replacements"
REPLACED_MESSAGE = "has been revoked or replaced"


class ReplacementProcedures:
    def __init__(
        self,
        farm: OperatedFarm,
        evidence: Evidence,
        client: Client,
        revoked: RevokedCertificates,
        generator: random.Random,
    ) -> None:
        self._farm = farm
        self._probes = evidence.probes
        self._client = client
        self._revoked = revoked
        self._random = generator

    def list_procedures(self, is_full_run: bool) -> list[Callable[[], None]]:
        procedures: list[Callable[[], None]] = [
            partial(self.replace_node, state) for state in ("running", "paused", "killed")
        ]
        procedures.append(self.refuse_replacement_beside_emptied_nodes)
        return procedures + [self.revive_stalled_farm] * is_full_run

    def revive_stalled_farm(self) -> None:
        """Replaces the largest minority, at any addresses, while the other nodes recover."""
        farm = self._farm
        names = self._random.sample(farm.stores, len(farm.stores))
        dead_nodes, others = names[: len(names) // 2], names[len(names) // 2 :]
        for name in names:
            farm.kill_node(name)
        for name in others:
            farm.start_node(name)
        # The replacement must reach a node, since no other machine gets the new registry.
        for name in others:
            self._wait_for_answer(name)
        for name in dead_nodes:
            identity = farm.copy_directory(farm.directory / name)
            self._issue_replacement(name, identity, is_new_address=self._random.random() < 0.5)
        node = farm.stores.index(others[0]) + 1
        command = ("farm", "replace-node", farm.operator_directory, "--node", node)
        address = farm.assign_address(others[0], is_new=False)
        self._probes.append(
            probe_status(TOPIC, "replacing a majority", [2], *command, "--address", address)
        )
        for name in dead_nodes:
            farm.start_node(name)
        farm.update_json_addresses()

    def refuse_replacement_beside_emptied_nodes(self) -> None:
        """The largest minority is emptied, and cannot recover while one more node is down."""
        farm = self._farm
        intact_node, *emptied_nodes = self._random.sample(farm.stores, len(farm.stores) // 2 + 1)
        for name in (intact_node, *emptied_nodes):
            farm.kill_node(name)
        for name in emptied_nodes:
            farm.get_disk(name).wipe_files()
            farm.start_node(name)
            self._wait_for_answer(name)
        node = farm.stores.index(intact_node) + 1
        command = ("farm", "replace-node", farm.operator_directory, "--node", node)
        address = farm.assign_address(intact_node, is_new=False)
        description = "a replacement beside emptied nodes"
        self._probes.append(probe_status(TOPIC, description, [2], *command, "--address", address))
        farm.start_node(intact_node)

    def replace_node(self, old_state: str) -> None:
        """The audit's clients keep the old address for as long as the old machine runs."""
        farm = self._farm
        leader = farm.wait_for_recovery(self._client)
        name = self._random.choice([leader, self._random.choice(farm.stores)])
        identity = farm.copy_directory(farm.directory / name)
        self._revoked.connect_to_all_nodes(identity).close_connections()
        process = farm.get_process(name)
        process.may_exit = True
        if old_state == "killed":
            farm.kill_node(name)
        elif old_state == "paused":
            process.pause_threads()
        old_name = self._issue_replacement(name, identity, is_new_address=True)
        farm.start_node(name)
        if self._random.random() < 0.5:
            farm.wait_for_catch_up()
        if old_state == "killed":
            farm.start_node(old_name)
        elif old_state == "paused":
            process.resume_threads()
        self._probe_exit(old_name, f"which was {old_state}")
        farm.start_node(old_name)
        self._probe_exit(old_name, "started again")
        # Without its data and with its files from before, only its peers can tell it.
        farm.get_disk(old_name).wipe_files()
        (farm.directory / old_name / "enforced-registry.json").unlink(missing_ok=True)
        shutil.copytree(identity, farm.directory / old_name, dirs_exist_ok=True)
        farm.start_node(old_name)
        self._probe_exit(old_name, "started from its earlier files")
        farm.update_json_addresses()

    def _issue_replacement(self, name: str, identity: Path, is_new_address: bool) -> str:
        """Prepares the new machine, and returns the name of the old one, which has `identity`."""
        farm = self._farm
        node = farm.stores.index(name) + 1
        address = farm.assign_address(name, is_new_address)
        nodes = farm.change_registry("replace-node", "--node", node, "--address", address)
        self._revoked.add_revocation(identity, [other for other in nodes if other != node])
        old_name = farm.retire_machine(name)
        farm.install_node(name)
        farm.get_disk(name).wipe_files()
        farm.get_disk(name).back_up_files()
        return old_name

    def _wait_for_answer(self, name: str) -> None:
        node = self._farm.stores.index(name) + 1
        deadline = time.monotonic() + PROGRESS_TIMEOUT_SECONDS
        while self._client.call_node(node, "get_node_status", None)[0] != "ok":
            if time.monotonic() > deadline:
                raise AuditError(f"{name} did not answer for {PROGRESS_TIMEOUT_SECONDS} s")
            time.sleep(0.1)

    def _probe_exit(self, name: str, circumstance: str) -> None:
        process = self._farm.get_process(name)
        process.may_exit = True
        status = process.wait_for_exit()
        self._farm.kill_node(name)
        output = process.get_last_output()
        description = f"{name}, {circumstance}, stops with its message"
        has_stopped = bool(status) and REPLACED_MESSAGE in output
        details = f"status {status}: {output[-500:]}"
        self._probes.append(Probe(TOPIC, description, [True], has_stopped, details))
