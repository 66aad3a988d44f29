"""A team whose campaigns the retention policy selects, so that they expire between the faults."""

import random
import shutil
import threading
import time
from pathlib import Path

from .checks.retention import LABEL_KEY, MIN_IDLE_SECONDS, NOTHING, SUMMARY
from .client import PROGRESS_TIMEOUT_SECONDS, Client
from .history import EventLog, Json, Probe
from .program import AuditError, probe_status
from .teams import POLL_SECONDS
from .workloads import Workload

EXPIRY_TEAM = "audit-expiry"
EXPIRY_WORKLOADS = ("buggy", "correct")
# No run has 90 nights, so only a label makes a campaign due.
RETENTION_POLICY = f"""
[retention]
full_night_count = 90
min_idle_time = "{MIN_IDLE_SECONDS}s"

[[retention.rules]]
labels = {{ {LABEL_KEY} = "{SUMMARY}" }}
full_night_count = 0

[[retention.rules]]
labels = {{ {LABEL_KEY} = "{NOTHING}" }}
full_night_count = 0
summary_night_count = 0
"""
SUBMISSION_INTERVAL_SECONDS = 1
# This is below the team's limit of unfinished campaigns, and bounds the size of the history.
MAX_DUE_COUNT = 8


class ExpiryTeam:
    """`client` has a log of its own, because the other checks expect that nothing expires."""

    def __init__(
        self, client: Client, workloads: dict[str, Workload], specs: dict[str, Json], seed: int
    ) -> None:
        self._client = client
        self._workloads = workloads
        self._specs = specs
        self._random = random.Random(f"expiry {seed}")
        # What the policy keeps of each campaign.
        self._remainders: dict[int, str] = {}
        self._due_campaigns: list[int] = []
        self._accepted_campaign: int | None = None
        self._summaries: dict[int, Json] = {}

    def run_campaigns(self, stop: threading.Event) -> None:
        # The shortest run has a campaign to accept, and one of each rule.
        for remainder in (SUMMARY, SUMMARY, NOTHING):
            self._submit_campaign("buggy", remainder)
        next_start = time.monotonic() + SUBMISSION_INTERVAL_SECONDS
        while not stop.wait(POLL_SECONDS):
            if len(self._due_campaigns) < MAX_DUE_COUNT and time.monotonic() > next_start:
                next_start = time.monotonic() + SUBMISSION_INTERVAL_SECONDS
                workload = self._random.choice(EXPIRY_WORKLOADS)
                self._submit_campaign(workload, self._random.choice((SUMMARY, SUMMARY, NOTHING)))
            self._poll_campaigns()

    def read_all_campaigns(self, config_file: Path, directory: Path, log: EventLog[Probe]) -> None:
        """Requires that the faults have ended, so that every due campaign expires first."""
        deadline = time.monotonic() + PROGRESS_TIMEOUT_SECONDS
        while self._due_campaigns:
            if time.monotonic() > deadline:
                raise AuditError(f"the due campaigns {self._due_campaigns} have not expired")
            time.sleep(POLL_SECONDS)
            self._poll_campaigns()
        for campaign in self._remainders:
            self._read_overview(campaign)
            self._read_remainder(campaign)
        self._probe_commands(config_file, directory, log)

    def _probe_commands(self, config_file: Path, directory: Path, log: EventLog[Probe]) -> None:
        """Runs the commands of docs/farm/retention.md on an expired campaign with a problem."""
        candidates = [item for item in self._summaries.items() if item[1]["problems"]]
        for campaign, summary in candidates[:1]:
            farm = ("--farm", config_file)
            example = directory / "failure.json"
            problem = ("--problem", summary["problems"][0]["id"], "--save-example", example)
            output = ("--output-directory", directory / "export")
            for status, arguments in (
                (summary["exit_status"], ("campaign", "status", campaign, *farm)),
                (2, ("campaign", "export", campaign, *output, *farm)),
                (0, ("history", *problem, *farm)),
                (1, ("replay", example)),
            ):
                description = f"{arguments[:2]} after the expiry of campaign {campaign}"
                log.append(probe_status("commands", description, [status], *arguments))
            shutil.rmtree(directory, ignore_errors=True)

    def _submit_campaign(self, workload: str, remainder: str) -> None:
        key = f"{EXPIRY_TEAM}-{time.time_ns():x}"
        seeds = self._workloads[workload].seeds
        seed_count = self._random.randint(4, 8)
        first_seed = self._random.choice(seeds[:-seed_count])
        spec = self._specs[workload] | {
            "name": f"{workload} {key}",
            "seeds": {"first": str(first_seed), "count": seed_count},
            "max_shrink_count": 2,
            "labels": {LABEL_KEY: remainder},
        }
        answer = self._client.fetch_answer(
            "submit_campaign", {"idempotency_key": key, "spec": spec}
        )
        self._remainders[answer["overview"]["id"]] = remainder
        self._due_campaigns.append(answer["overview"]["id"])

    def _poll_campaigns(self) -> None:
        for campaign in list(self._due_campaigns):
            overview = self._read_overview(campaign)
            keeps_summary = self._remainders[campaign] == SUMMARY
            if overview is None:
                self._due_campaigns.remove(campaign)
            elif overview["expired_at_revision"] is not None:
                self._read_remainder(campaign)
                if keeps_summary:
                    self._due_campaigns.remove(campaign)
            elif overview["state"] == "complete" and keeps_summary and not self._accepted_campaign:
                self._accept_campaign(campaign)
            elif overview["state"] == "complete" and self._random.random() < 0.03:
                # This read competes with the expiry, and postpones it.
                self._read_verdicts(campaign)

    def _read_overview(self, campaign: int) -> Json:
        """Returns None if the campaign is not found."""
        arguments = {"campaign": campaign, "wait_millis": 0}
        status, answer = self._client.call_leader("get_campaign", arguments)
        return answer["overview"] if status == "ok" else None

    def _read_verdicts(self, campaign: int) -> None:
        page = {"campaign": campaign, "first": "0", "max_count": 1000}
        self._client.call_leader("list_verdicts", page)

    def _read_remainder(self, campaign: int) -> None:
        self._read_verdicts(campaign)
        status, entry = self._client.call_leader("get_summary", {"campaign": campaign})
        if status != "ok" or not entry["summary"]:
            return
        if self._remainders[campaign] == SUMMARY and campaign != self._accepted_campaign:
            self._summaries[campaign] = entry["summary"]
        for problem in entry["summary"]["problems"]:
            arguments = {"campaign": campaign, "problem": problem["id"]}
            self._client.call_leader("get_problem_example", arguments)

    def _accept_campaign(self, campaign: int) -> None:
        """The farm refuses that if the campaign has changed or expired meanwhile."""
        status, entry = self._client.call_leader("get_summary", {"campaign": campaign})
        if status != "ok" or not entry["is_current"]:
            return
        arguments = {"campaign": campaign, "source": entry["summary"]["source"], "is_forced": True}
        self._client.call_leader("accept_campaign", arguments)
        # An attempt without a reply may have succeeded before a refused one.
        if acceptance := self._client.fetch_answer("get_acceptance", None):
            self._accepted_campaign = acceptance["campaign"]
            self._due_campaigns.remove(acceptance["campaign"])
