"""Uses the IDs and output directories of campaigns that a farm no longer has."""

import json
import time
from collections.abc import Iterator
from pathlib import Path

from ..client import PROGRESS_TIMEOUT_SECONDS, Client
from ..evidence import Evidence
from ..exports import read_export
from ..history import Json, Probe
from ..program import ALL_STATUSES, AuditError, probe_status, run_syncsim
from ..workloads import Workload

TOPIC = "lost campaigns"
SEED_COUNT = 20
# A campaign ID is a sequence number followed by a key of nine digits, or only the number.
KEY_RANGE = 10**9
INVALID_INPUT_STATUS = 2


def get_sequence_number(campaign: int) -> int:
    return campaign // KEY_RANGE or campaign


def _wait_for_completion(client: Client, campaign: int) -> None:
    arguments = {"campaign": campaign, "wait_millis": 500}
    deadline = time.monotonic() + PROGRESS_TIMEOUT_SECONDS
    while client.fetch_answer("get_campaign", arguments)["overview"]["state"] != "complete":
        if time.monotonic() > deadline:
            raise AuditError(
                f"campaign {campaign} is unfinished after {PROGRESS_TIMEOUT_SECONDS} s"
            )


class LostCampaigns:
    """Two `syncsim run` of a failing `workload`: one that has completed, and one that has not."""

    def __init__(
        self, evidence: Evidence, directory: Path, config_file: Path, workload: Workload
    ) -> None:
        self.ids: list[int] = []
        self._evidence = evidence
        self._directory = directory
        self._config_file = config_file
        self._workload = workload
        self._seeds = {"complete": workload.seeds[:SEED_COUNT]}
        self._seeds["unfinished"] = workload.seeds[: SEED_COUNT + 1]

    def run_complete_campaign(self) -> None:
        if (status := self._run_campaign("complete", "10m", self._workload.program)) != 1:
            raise AuditError(f"the failing campaign in {self._directory} has the status {status}")
        self.ids.append(self._read_id("complete"))

    def submit_unfinished_campaign(self) -> None:
        """Requires that no worker runs."""
        deadline = time.monotonic() + PROGRESS_TIMEOUT_SECONDS
        timeout_millis = 500
        while not (self._directory / "unfinished/summary.json").exists():
            if time.monotonic() > deadline:
                raise AuditError(f"the campaign in {self._directory} was never submitted")
            self._run_campaign("unfinished", f"{timeout_millis}ms", self._workload.program)
            timeout_millis *= 2
        self.ids.append(self._read_id("unfinished"))

    def reuse_sequence_numbers(self, client: Client, spec: Json) -> list[int]:
        """Gives the lost numbers to campaigns of the same team and seeds that pass with `spec`."""
        lost_seeds = dict(
            zip(map(get_sequence_number, self.ids), self._seeds.values(), strict=True)
        )
        campaigns: list[int] = []
        number = 0
        while number < max(lost_seeds):
            seeds = lost_seeds.get(number + 1, self._seeds["complete"])
            changes = {
                "seeds": {"first": str(seeds.start), "count": len(seeds)},
                "max_shrink_count": 0,
            }
            submission = {"idempotency_key": f"reuse-{number}", "spec": spec | changes}
            campaigns.append(client.fetch_answer("submit_campaign", submission)["overview"]["id"])
            number = get_sequence_number(campaigns[-1])
            _wait_for_completion(client, campaigns[-1])
        unused_numbers = sorted(lost_seeds.keys() - map(get_sequence_number, campaigns))
        description = "lost sequence numbers that were not reused"
        self._evidence.probes.append(Probe(TOPIC, description, [[]], unused_numbers))
        return campaigns

    def probe_ids(self, client: Client, successors: list[int]) -> None:
        """No command finds a lost ID, or touches one of the `successors` with its number."""
        for probe in self._list_id_probes():
            self._evidence.probes.append(probe)
        for campaign in successors:
            status, _ = client.call_leader("get_campaign", {"campaign": campaign, "wait_millis": 0})
            description = f"campaign {campaign} after the lost ones were deleted"
            self._evidence.probes.append(Probe(TOPIC, description, ["ok"], status))

    def resume_runs(self, may_refuse: bool) -> None:
        """Each run must report its own verdicts, or with `may_refuse` reject its directory."""
        for name, seeds in self._seeds.items():
            status = self._run_campaign(name, "10m", None)
            description = f"the {name} run of {self._directory.name}"
            expected = [1, INVALID_INPUT_STATUS] if may_refuse else [1]
            self._evidence.probes.append(Probe(TOPIC, description, expected, status))
            if status != INVALID_INPUT_STATUS:
                export = read_export(
                    self._directory / name, description, self._workload.name, seeds, status
                )
                self._evidence.exports.append(export)

    def _list_id_probes(self) -> Iterator[Probe]:
        farm = ("--farm", self._config_file, "--retry-timeout", "5m")
        export = ("export", "--output-directory", self._directory / "export")
        for campaign in self.ids:
            for command in (("status",), ("wait",), export, ("cancel",), ("delete",)):
                # Deletion is idempotent.
                expected = [INVALID_INPUT_STATUS, *([0] if command == ("delete",) else [])]
                description = f"campaign {command[0]} {campaign} of {self._directory.name}"
                yield probe_status(
                    TOPIC, description, expected, "campaign", *command, campaign, *farm
                )

    def _run_campaign(self, name: str, timeout: str, program: Path | None) -> int:
        seeds = self._seeds[name]
        return run_syncsim(
            *("run", *self._workload.options, "--farm", self._config_file, "--timeout", timeout),
            *("--first-seed", seeds.start, "--seed-count", len(seeds), "--max-shrink-count", 0),
            *("--output-directory", self._directory / name),
            expected_statuses=ALL_STATUSES,
            program=program,
        ).returncode

    def _read_id(self, name: str) -> int:
        return int(json.loads((self._directory / name / "summary.json").read_text())["campaign_id"])
