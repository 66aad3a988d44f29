"""The procedures that renew, revoke and rotate certificates."""

import itertools
import random
import shutil
import socket
import time
from collections.abc import Callable
from pathlib import Path

from ..client import Client
from ..evidence import Evidence
from ..history import Json, Probe
from ..node_process import EXIT_TIMEOUT_SECONDS
from ..program import ALL_STATUSES, probe_status, run_syncsim
from ..teams import ORDINARY_TEAMS, submit_seed
from ..thread_group import ThreadGroup
from ..workloads import Workload
from .farm import OperatedFarm
from .revoked_certificates import TIMEOUT_SECONDS, RevokedCertificates

TOPIC = "certificates"
SHORT_VALIDITY_SECONDS = 2
# A node keeps the idle connection of a valid certificate for longer than this.
CLOSE_TIMEOUT_SECONDS = 10


def is_closed_by_peer(stream: socket.socket, timeout: float) -> bool:
    stream.settimeout(timeout)
    try:
        return not stream.recv(1)
    except TimeoutError:
        return False
    except OSError:
        return True


class CertificateProcedures:
    """`spec` has the build of `workload`."""

    def __init__(
        self,
        farm: OperatedFarm,
        evidence: Evidence,
        threads: ThreadGroup,
        revoked: RevokedCertificates,
        workload: Workload,
        spec: Json,
        generator: random.Random,
    ) -> None:
        self._farm = farm
        self._probes = evidence.probes
        self._threads = threads
        self._revoked = revoked
        self._workload = workload
        self._spec = spec
        self._random = generator
        self._team_numbers = itertools.count(1)

    def list_procedures(self, is_full_run: bool) -> list[Callable[[], None]]:
        slow_procedures = [
            self.publish_revocation,
            self.renew_expired_farm,
            self.rotate_restored_authority,
        ]
        return [
            self.revoke_team,
            self.revoke_without_majority,
            self.restore_old_authority,
            self.revoke_key_of_another_operator,
            self.renew_expired_certificate,
            self.change_worker_key,
            self.rotate_authority,
            *(slow_procedures if is_full_run else []),
        ]

    def add_team(self, team: str | None = None) -> tuple[str, Path, Client]:
        """Returns the team, its own copy of its files, and its connections to all nodes."""
        team = team or f"temporary-{next(self._team_numbers)}"
        self._farm.run_operation("add-team", team)
        identity = self._farm.copy_directory(self._farm.operator_directory / "clients" / team)
        return team, identity, self._revoked.connect_to_all_nodes(identity)

    def revoke_team(self) -> None:
        """Revokes a team that waits for a campaign, and then gives it a new key."""
        team, identity, idle_client = self.add_team()
        client = self._revoked.create_client(identity)
        submit_seed(self._workload, identity / "client.toml")
        # No worker has this platform, so the campaign never ends.
        environment = self._spec["environment"] | {"platform": "none"}
        spec = self._spec | {"environment": environment}
        answer = client.fetch_answer("submit_campaign", {"idempotency_key": team, "spec": spec})
        campaign = {"campaign": answer["overview"]["id"]}
        leader = client.fetch_answer("get_farm_status", None)["leader"]
        statuses: list[str] = []

        def wait_for_campaign() -> None:
            arguments = campaign | {"wait_millis": 60_000}
            statuses.append(client.call_node(leader, "get_campaign", arguments, 120)[0])

        waiter = self._threads.start_thread(wait_for_campaign)
        time.sleep(0.1)
        nodes = self._farm.change_registry("revoke", "--team", team)
        self._revoked.add_revocation(identity, nodes)
        self._probe_closed_connections(idle_client, nodes)
        self._threads.join_threads([waiter])
        if leader in nodes:
            refusals = ["no_reply", "permission_denied", "unavailable", "not_leader"]
            self._record_probe(f"the open request of {identity.name}", refusals, statuses[0])
        listing = ("campaign", "list", "--farm", identity / "client.toml", "--retry-timeout", "5m")
        self._probes.append(probe_status(TOPIC, "a command of a revoked team", [2], *listing))
        _, _, successor = self.add_team(team)
        status, _ = successor.call_leader("cancel_campaign", campaign)
        self._record_probe("a new key reaches the team's earlier campaign", ["ok"], status)
        successor.close_connections()

    def revoke_without_majority(self) -> None:
        """The only node that hears of the revocation loses its data before the others return."""
        team, identity, client = self.add_team()
        client.close_connections()
        survivor, *others = self._random.sample(self._farm.stores, len(self._farm.stores))
        for name in others:
            self._farm.kill_node(name)
        self._revoked.add_revocation(identity, self._farm.change_registry("revoke", "--team", team))
        self._farm.kill_node(survivor)
        self._farm.get_disk(survivor).lose_files(self._random)
        for name in (*others, survivor):
            self._farm.start_node(name)

    def publish_revocation(self) -> None:
        """Changes a team's key, and revokes the old one while no store node runs."""
        team, identity, client = self.add_team()
        client.close_connections()
        self._farm.change_registry("renew", "--team", team, "--new-key")
        new_identity = self._farm.copy_directory(self._farm.operator_directory / "clients" / team)
        self._revoked.connect_to_all_nodes(identity).close_connections()
        for name in self._farm.stores:
            self._farm.kill_node(name)
        command = ("farm", "revoke", self._farm.operator_directory, "--team", team, "--old-keys")
        self._probes.append(probe_status(TOPIC, "a revocation without a node", [4], *command))
        for name in self._farm.stores:
            self._farm.start_node(name)
        self._revoked.connect_to_all_nodes(new_identity).close_connections()
        self._revoked.add_revocation(identity, self._farm.change_registry("publish"))
        self._revoked.connect_to_all_nodes(new_identity).close_connections()

    def renew_expired_farm(self) -> None:
        """Every certificate expires. The load shows that nothing is lost, and that all resume."""
        command = ("farm", "renew", self._farm.operator_directory)
        # The certificates may expire before the nodes have answered.
        run_syncsim(*command, "--valid-for", f"{SHORT_VALIDITY_SECONDS}s", expected_statuses=(0, 4))
        time.sleep(SHORT_VALIDITY_SECONDS + 2)
        if self._random.random() < 0.5:
            name = self._random.choice(self._farm.stores + self._farm.workers)
            self._farm.kill_node(name)
            self._farm.start_node(name)
        self._farm.change_registry("renew")

    def restore_old_authority(self) -> None:
        """The operator's directory goes back to before a revocation, and renews everything."""
        team, identity, client = self.add_team()
        client.close_connections()
        backup = self._farm.copy_directory(self._farm.operator_directory / "authority")
        self._revoked.add_revocation(identity, self._farm.change_registry("revoke", "--team", team))
        shutil.rmtree(self._farm.operator_directory / "authority")
        backup.rename(self._farm.operator_directory / "authority")
        for _ in range(2):
            self._farm.change_registry("renew")

    def revoke_key_of_another_operator(self) -> None:
        """A copy of the operator's directory from before a revocation gives the team a new key."""
        team, identity, client = self.add_team()
        client.close_connections()
        other_operator = self._farm.copy_directory(self._farm.operator_directory)
        self._revoked.add_revocation(identity, self._farm.change_registry("revoke", "--team", team))
        run_syncsim("farm", "add-team", other_operator, team)
        identity = self._farm.copy_directory(other_operator / "clients" / team)
        self._revoked.connect_to_all_nodes(identity).close_connections()
        self._revoked.add_revocation(identity, self._farm.change_registry("revoke", "--team", team))

    def rotate_restored_authority(self) -> None:
        """While no node runs, the operator's directory goes back and the authority is rotated."""
        farm = self._farm
        team, identity, client = self.add_team()
        client.close_connections()
        backup = farm.copy_directory(farm.operator_directory)
        self._revoked.add_revocation(identity, farm.change_registry("revoke", "--team", team))
        for name in farm.stores:
            farm.kill_node(name)
        shutil.rmtree(farm.operator_directory)
        backup.rename(farm.operator_directory)
        command = ("farm", "rotate-authority", farm.operator_directory)
        self._probes.append(probe_status(TOPIC, "a rotation without a node", [4], *command))
        farm.update_json_authorities()
        for name in farm.stores:
            farm.start_node(name)
        farm.wait_for_catch_up()
        farm.change_registry("publish")

    def renew_expired_certificate(self) -> None:
        """The holder gets no new file, neither for the expiry nor for the renewal."""
        team, identity, client = self.add_team()
        validity = f"{SHORT_VALIDITY_SECONDS}s"
        nodes = self._farm.change_registry("renew", "--team", team, "--valid-for", validity)
        # Certificates have a resolution of 1 s.
        time.sleep(SHORT_VALIDITY_SECONDS + 1)
        self._probe_closed_connections(client, nodes)
        for node in nodes:
            status, _ = client.call_node(node, "get_node_status", None, TIMEOUT_SECONDS)
            description = f"the expired certificate of {identity.name} at node {node}"
            self._record_probe(description, ["unavailable", "no_reply"], status)
        self._farm.change_registry("renew")
        self._revoked.connect_to_all_nodes(identity).close_connections()

    def change_worker_key(self) -> None:
        """One worker misses the new key until the old one is revoked."""
        identity = self._farm.copy_directory(self._farm.directory / self._farm.workers[0])
        self._farm.change_registry("renew", "--workers", "--new-key")
        late_worker, *workers = self._random.sample(self._farm.workers, len(self._farm.workers))
        for name in workers:
            self._farm.stop_node(name)
            self._farm.install_node(name)
            self._farm.start_node(name)
        client = self._revoked.connect_to_all_nodes(identity)
        self._farm.verify_processes()
        process = self._farm.get_process(late_worker)
        process.may_exit = True
        nodes = self._farm.change_registry("revoke", "--workers", "--old-keys")
        self._revoked.add_revocation(identity, nodes)
        self._probe_closed_connections(client, nodes)
        description = f"a revoked worker fails within {EXIT_TIMEOUT_SECONDS} s"
        self._record_probe(description, [True], bool(process.wait_for_exit()))
        self._farm.kill_node(late_worker)
        self._farm.install_node(late_worker)
        self._farm.start_node(late_worker)

    def rotate_authority(self) -> None:
        """One node misses the rotation. Then a copy of the old key issues and revokes."""
        old_operator = self._farm.copy_directory(self._farm.operator_directory)
        absent_node = self._random.choice(self._farm.stores)
        self._farm.kill_node(absent_node)
        self._farm.change_registry("rotate-authority")
        self._farm.update_json_authorities()
        self._farm.start_node(absent_node)
        self._farm.wait_for_catch_up()
        # Two renewals give the old key's registry the higher version. The load would notice if
        # the revocation took effect.
        for command, *arguments in (
            ("add-team", "old-key"),
            ("renew",),
            ("renew",),
            ("revoke", "--team", ORDINARY_TEAMS[0]),
        ):
            run_syncsim("farm", command, old_operator, *arguments, expected_statuses=ALL_STATUSES)
        identity = self._farm.copy_directory(old_operator / "clients/old-key")
        self._revoked.add_revocation(identity, [])

    def _record_probe(self, description: str, expected: list[Json], actual: Json) -> None:
        self._probes.append(Probe(TOPIC, description, expected, actual))

    def _probe_closed_connections(self, client: Client, nodes: list[int]) -> None:
        for node in nodes:
            is_closed = is_closed_by_peer(client.get_socket(node), CLOSE_TIMEOUT_SECONDS)
            description = f"node {node} closed the idle connection of {client.team}"
            self._record_probe(description, [True], is_closed)
        client.close_connections()
