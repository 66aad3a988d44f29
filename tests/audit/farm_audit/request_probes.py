"""Sends requests that the farm must reject, and reads build chunks, while faults are injected."""

import random
import threading
from collections.abc import Callable, Iterator
from pathlib import Path

from .client import Client
from .history import EventLog, Json, Probe
from .program import run_syncsim

ROUND_SECONDS = 5
MAX_DOCUMENT_BYTES = 4 << 20
UNKNOWN_DIGEST = "ab" * 32
DENIED = ["permission_denied"]
HIDDEN = ["permission_denied", "not_found"]
# A worker that takes no lease.
IDLE_WORKER: Json = {
    "id": "00000000000a0d17",
    "sequence": 1,
    "machine": "00000000000a0d17",
    "job_count": 1,
    "peer_address": None,
    **{name: [] for name in ("leases", "builds", "known_campaigns", "timings")},
    **dict.fromkeys(("idle_job_count", "prefetch_count", "wait_millis"), 0),
}


class RequestProber:
    """`create_client` takes the identity directory. `campaign` and `spec` are `owner`'s.

    Only `owner` has `private_build`.
    """

    def __init__(
        self,
        create_client: Callable[[Path], Client],
        farm_directory: Path,
        owner: str,
        other_team: str,
        campaign: int,
        spec: Json,
        private_build: str,
        log: EventLog[Probe],
    ) -> None:
        self._create_client = create_client
        self._owner = create_client(farm_directory / "clients" / owner)
        self._other_team = create_client(farm_directory / "clients" / other_team)
        self._nodes = [create_client(farm_directory / name) for name in ("worker", "store-1")]
        self._campaign = {"campaign": campaign}
        self._spec = spec
        self._private_build = private_build
        self._log = log

    def run_probes(self, directory: Path, stop: threading.Event) -> None:
        """Creates the certificates of another farm, which never runs, in `directory`."""
        run_syncsim("farm", "init", directory, "--store-count", 1, "--team", self._owner.team)
        identities = {
            "another farm's certificate": directory / "clients" / self._owner.team,
            "no certificate": directory / "missing",
        }
        strangers = {name: self._create_client(path) for name, path in identities.items()}
        while True:
            for topic, client, method, arguments, expected in self._list_requests():
                status, answer = client.call_leader(method, arguments)
                description = f"{method} of {client.team} with {str(arguments)[:80]}"
                self._log.append(Probe(topic, description, expected, status, str(answer)[:200]))
            for name, client in strangers.items():
                for node in client.nodes:
                    status, _ = client.call_node(node, "get_node_status", None)
                    self._log.append(Probe("roles", f"{name} at node {node}", ["no_reply"], status))
            if stop.wait(ROUND_SECONDS):
                return

    def _create_submission(self, **changes: Json) -> Json:
        return {"idempotency_key": "audit-invalid", "spec": self._spec | changes}

    def _list_requests(self) -> Iterator[tuple[str, Client, str, Json, list[str]]]:
        page = self._campaign | {"first": "0", "max_count": 1}
        gate_spec = {"inputs": UNKNOWN_DIGEST, "triage_version": 1, "sample_count": 0}
        gate_addition = self._campaign | {"gate": {"spec": gate_spec, "inputs": [0]}}
        gate_data = self._campaign | {"digest": UNKNOWN_DIGEST}
        campaign_requests = {
            "add_gate": gate_addition,
            "get_gate": self._campaign | {"gate": 0, "wait_millis": 0},
            "list_judgements": self._campaign | {"gate": 0, "first": "0"},
            "get_campaign": self._campaign | {"wait_millis": 0},
            "list_verdicts": page,
            "list_failures": page,
            "cancel_campaign": self._campaign,
            "delete_campaign": self._campaign,
        }
        manifest = {"digest": UNKNOWN_DIGEST, "size_bytes": 1, "chunk_digests": [UNKNOWN_DIGEST]}
        client_requests = campaign_requests | {
            "submit_campaign": self._create_submission(),
            "list_campaigns": {"first": 0},
            "get_farm_status": None,
            "put_build_chunk": {"build": UNKNOWN_DIGEST, "index": 0, "chunk": [0]},
            "commit_build": manifest,
            "save_blob": manifest,
            "commit_blob_list": [{"digest": UNKNOWN_DIGEST, "size_bytes": 1}],
        }
        for client in self._nodes:
            for method, arguments in client_requests.items():
                yield "roles", client, method, arguments, DENIED
        for client in (self._owner, self._nodes[1]):
            yield "roles", client, "exchange", {"batches": [], "worker": IDLE_WORKER}, DENIED
        for method, arguments in campaign_requests.items():
            # Deletion is idempotent, so it may succeed without effect. The owner reads next.
            expected = [*HIDDEN, "ok"] if method == "delete_campaign" else HIDDEN
            yield "roles", self._other_team, method, arguments, expected
        for client in (self._other_team, self._nodes[1]):
            yield "roles", client, "get_gate_data", gate_data, DENIED
        # Its inputs do not have the stated digest.
        yield "limits", self._owner, "add_gate", gate_addition, ["invalid_request"]
        for method in ("get_gate", "list_judgements"):
            yield "limits", self._owner, method, campaign_requests[method], ["not_found"]
        foreign_chunk = {"build": self._private_build, "index": 0}
        yield "roles", self._other_team, "get_build_chunk", foreign_chunk, ["not_found"]
        submission = self._create_submission(build=self._private_build)
        yield "roles", self._other_team, "submit_campaign", submission, ["not_found"]
        yield "roles", self._owner, "get_campaign", campaign_requests["get_campaign"], ["ok"]
        # These seeds are outside the campaign. The next request shows that the nodes still run.
        for seed in (str(2**40), str(2**64 - 1)):
            entry = {"seed": seed, "key": UNKNOWN_DIGEST, "conclusion": "{}"}
            requests: dict[str, Json] = {
                "save_conclusions": self._campaign | {"entries": [entry]},
                "list_verdicts": page | {"first": seed},
                "list_failures": page | {"first": seed},
                "list_machines": self._campaign | {"first": seed},
                "list_revisions": self._campaign | {"first": seed},
                "list_conclusions": self._campaign | {"first": seed},
            }
            for method, arguments in requests.items():
                yield "limits", self._owner, method, arguments, ["ok", "invalid_request"]
        yield "limits", self._owner, "delete_campaign", {"campaign": 1}, HIDDEN
        invalid_changes: list[Json] = [
            {"seeds": {"first": "0", "count": 0}},
            {"seeds": {"first": "0", "count": 10_000_001}},
            {"seeds": {"first": str(2**64 - 1), "count": 2}},
            {"protocol_version": 0},
            {"execution_count": 0},
            {"execution_count": 3},
            {"scenario": f'"{"x" * (MAX_DOCUMENT_BYTES - 1)}"'},
        ]
        for changes in invalid_changes:
            submission = self._create_submission(**changes)
            yield "limits", self._owner, "submit_campaign", submission, ["invalid_request"]
        # The largest document is valid, so that only the build is at fault.
        largest_document = f'"{"x" * (MAX_DOCUMENT_BYTES - 2)}"'
        submission = self._create_submission(build=UNKNOWN_DIGEST, scenario=largest_document)
        yield "limits", self._owner, "submit_campaign", submission, ["not_found"]
        yield "limits", self._owner, "commit_build", manifest, ["upload_incomplete"]
        oversized_list = [{"digest": UNKNOWN_DIGEST, "size_bytes": (2 << 30) + 1}]
        yield "limits", self._owner, "commit_blob_list", oversized_list, ["invalid_request"]
        manifest |= {"size_bytes": (256 << 20) + 1, "chunk_digests": [UNKNOWN_DIGEST] * 513}
        yield "limits", self._owner, "commit_build", manifest, ["invalid_request"]


def read_build_chunks(client: Client, builds: list[str], seed: int, stop: threading.Event) -> None:
    """Reads the first chunks of `builds` from any node, also while its disk is corrupt."""
    generator = random.Random(f"chunks {seed}")
    while not stop.wait(0.5):
        arguments = {"build": generator.choice(builds), "index": generator.randrange(8)}
        client.call_node(generator.choice(client.nodes), "get_build_chunk", arguments)
