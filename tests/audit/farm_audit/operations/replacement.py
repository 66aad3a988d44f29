"""Replaces a store node while its old machine runs, is paused, or returns later."""

import random
import shutil
from collections.abc import Callable
from functools import partial

from ..client import Client
from ..evidence import Evidence
from ..history import Probe
from .farm import OperatedFarm
from .revoked_certificates import RevokedCertificates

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

    def list_procedures(self) -> list[Callable[[], None]]:
        return [partial(self.replace_node, state) for state in ("running", "paused", "killed")]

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
        node = farm.stores.index(name) + 1
        address = farm.assign_address(name, is_new=True)
        nodes = farm.change_registry("replace-node", "--node", node, "--address", address)
        self._revoked.add_revocation(identity, [other for other in nodes if other != node])
        old_name = farm.retire_machine(name)
        farm.install_node(name)
        farm.get_disk(name).wipe_files()
        farm.get_disk(name).back_up_files()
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
        shutil.copytree(identity, farm.directory / old_name, dirs_exist_ok=True)
        farm.start_node(old_name)
        self._probe_exit(old_name, "started from its earlier files")
        farm.update_json_addresses()

    def _probe_exit(self, name: str, circumstance: str) -> None:
        process = self._farm.get_process(name)
        process.may_exit = True
        status = process.wait_for_exit()
        self._farm.kill_node(name)
        output = process.get_last_output()
        description = f"{name}, {circumstance}, stops with its message"
        has_stopped = bool(status) and REPLACED_MESSAGE in output
        details = f"status {status}: {output[-500:]}"
        self._probes.append(Probe("replacements", description, [True], has_stopped, details))
