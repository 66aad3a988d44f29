"""Keeps using the certificates that were revoked, and records every reply."""

import random
import time
from pathlib import Path

from ..client import PROGRESS_TIMEOUT_SECONDS, Client
from ..evidence import Evidence
from ..history import Revocation, get_time_micros
from ..program import AuditError
from ..teams import ORDINARY_TEAMS
from ..thread_group import ThreadGroup
from .farm import OperatedFarm

PERIOD_SECONDS = 0.03
TIMEOUT_SECONDS = 15


class RevokedCertificates:
    """An identity is a directory with a certificate and its key."""

    def __init__(self, farm: OperatedFarm, evidence: Evidence, threads: ThreadGroup) -> None:
        self._farm = farm
        self._evidence = evidence
        self._threads = threads
        self._nodes = list(range(1, len(farm.stores) + 1))
        self._identities: list[Path] = []
        self._enforced_count = 0

    def create_client(self, identity: Path | None) -> Client:
        """Without `identity`, the client has the first certificate of a team that stays valid."""
        config_file = self._farm.get_json_config(ORDINARY_TEAMS[0])
        return Client(config_file, self._evidence.credential_calls, self._threads.abort, identity)

    def connect_to_all_nodes(self, identity: Path | None) -> Client:
        """Returns a client that each node has answered."""
        client = self.create_client(identity)
        deadline = time.monotonic() + PROGRESS_TIMEOUT_SECONDS
        for node in self._nodes:
            while client.call_node(node, "get_node_status", None, TIMEOUT_SECONDS)[0] != "ok":
                if time.monotonic() > deadline or self._threads.abort.wait(0.1):
                    raise AuditError(f"node {node} refuses the valid certificate of {client.team}")
        return client

    def add_revocation(self, identity: Path, nodes: list[int]) -> None:
        """`nodes` must refuse `identity` from now on, and the others after `probe_all_nodes`."""
        self._evidence.revocations.append(Revocation(identity.name, nodes, get_time_micros()))
        self._identities.append(identity)
        for node in nodes:
            self._probe_node(identity, node)

    def probe_all_nodes(self) -> None:
        """Requires that all nodes have caught up, and so have had contact with the farm."""
        for identity in self._identities[self._enforced_count :]:
            revocation = Revocation(identity.name, self._nodes, get_time_micros())
            self._evidence.revocations.append(revocation)
        self._enforced_count = len(self._identities)
        # This shows that a missing reply is a refusal.
        self.connect_to_all_nodes(None).close_connections()
        for identity in self._identities:
            for node in self._nodes:
                self._probe_node(identity, node)

    def probe_continuously(self, seed: int) -> None:
        """Also reaches nodes that have just started, or are recovering."""
        generator = random.Random(f"revoked certificates {seed}")
        while not self._threads.stop.wait(PERIOD_SECONDS):
            if self._identities:
                self._probe_node(generator.choice(self._identities), generator.choice(self._nodes))

    def _probe_node(self, identity: Path, node: int) -> None:
        client = self.create_client(identity)
        client.call_node(node, "get_node_status", None)
        client.close_connections()
