"""The behavior of the teams that submit campaigns and read their results."""

import itertools
import json
import random
import threading
import time
from collections.abc import Iterable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

from .checks.admission import FLOODING_TEAM
from .client import PROGRESS_TIMEOUT_SECONDS, Client
from .history import Json
from .program import AuditError, run_syncsim
from .workloads import NONDETERMINISTIC_WORKLOADS, Workload

ORDINARY_TEAMS = ("audit-1", "audit-2", "audit-3")
TEAMS = (*ORDINARY_TEAMS, FLOODING_TEAM)
DURATION_TEAM = "audit-duration"
# Their seeds are slow enough to keep the appended ones few.
DURATION_WORKLOADS = ("mutated", "slow")
DURATION_INTERVAL_SECONDS = 10
POLL_SECONDS = 0.2
# These rates bound the size of the history on a farm of any speed.
MAX_SEEDS_PER_SECOND = 25
MAX_FLOOD_CAMPAIGNS_PER_SECOND = 4
MAX_FLOOD_SIZE = 300


class Team:
    """`specs` has a campaign specification for each workload, with an uploaded build."""

    def __init__(
        self,
        client: Client,
        workloads: dict[str, Workload],
        specs: dict[str, Json],
        seed: int,
        stop: threading.Event,
    ) -> None:
        self.name = client.team
        self.campaigns: list[int] = []
        self.has_flooded = threading.Event()
        self._client = client
        self._workloads = workloads
        self._specs = specs
        self._random = random.Random(f"{client.team} {seed}")
        self._stop = stop
        self._key_prefix = f"{client.team}-{time.time_ns():x}"
        self._submission_count = 0
        self._first_indexes: dict[str, int] = {}

    def run_campaigns(self) -> None:
        """Keeps one campaign unfinished at a time, so that no limit justifies a refusal."""
        for workload, seed_count in self._draw_campaigns():
            next_start = time.monotonic() + seed_count / MAX_SEEDS_PER_SECOND
            submission = self._create_submission(workload, seed_count)
            if (campaign := self._submit_campaign(submission)) is not None:
                if len(self.campaigns) > 1 and self._random.random() < 0.05:
                    self._stop.wait(self._random.uniform(0, 0.05))
                    for _ in range(2):
                        self._client.call_leader("cancel_campaign", {"campaign": campaign})
                self._wait_for_campaign(campaign)
                if self._random.random() < 0.3:
                    self._client.call_leader("submit_campaign", submission)
                self._read_campaign(self._random.choice(self.campaigns))
                if len(self.campaigns) > 3 and self._random.random() < 0.15:
                    self._client.call_leader("delete_campaign", {"campaign": campaign})
            self._stop.wait(next_start - time.monotonic())

    def run_campaigns_with_durations(self) -> None:
        """Cancels some of them, and repeats each submission once the seed range has grown."""
        for workload in itertools.cycle(DURATION_WORKLOADS):
            seed_count = self._random.randint(1, 4)
            submission = self._create_submission(workload, seed_count)
            millis = self._random.randint(500, 3000)
            duration = {"total_millis": millis, "remaining_millis": millis}
            submission["spec"]["duration"] = duration | {"min_seed_count": seed_count}
            # From the first seed, the range mostly stays within those of the undisturbed run.
            submission["spec"]["seeds"]["first"] = str(self._workloads[workload].seeds.start)
            if (campaign := self._submit_campaign(submission)) is not None:
                if len(self.campaigns) > 1 and self._random.random() < 0.15:
                    self._stop.wait(self._random.uniform(0, millis / 1000))
                    self._client.call_leader("cancel_campaign", {"campaign": campaign})
                self._wait_for_campaign(campaign)
                self._client.call_leader("submit_campaign", submission)
            if self._stop.wait(DURATION_INTERVAL_SECONDS):
                return

    def flood_queue(self) -> None:
        """Repeatedly fills the queue behind one long campaign, and cancels some long ones."""
        while not self._stop.is_set():
            start = time.monotonic()
            campaigns = list(self._fill_queue())
            self.has_flooded.set()
            self._stop.wait(self._random.uniform(0, 2))
            if campaigns and self._random.random() < 0.3:
                self._client.call_leader("cancel_campaign", {"campaign": campaigns[0]})
            for campaign in campaigns:
                self._wait_for_campaign(campaign)
            period = max(len(campaigns), 1) / MAX_FLOOD_CAMPAIGNS_PER_SECOND
            self._stop.wait(start + period - time.monotonic())

    def read_all_campaigns(self) -> None:
        for campaign in self.campaigns:
            self._read_campaign(campaign)
        self._read_pages("list_campaigns", {"first": 0})

    def wait_for_all_campaigns(self) -> None:
        for campaign in self.campaigns:
            self._wait_for_campaign(campaign)

    def _draw_campaigns(self) -> Iterator[tuple[str, int]]:
        """Yields workloads and seed counts until `stop` is set.

        The shortest run still has failures to replay, and a campaign of each host.
        """
        yield "buggy", 20
        yield from ((key, 1) for key in self._workloads if key.endswith("altered_log"))
        keys = [key for key, item in self._workloads.items() for _ in range(item.weight)]
        while True:
            for key in self._random.sample(keys, len(keys)):
                if self._stop.is_set():
                    return
                seed_count = self._random.choice((1, 5, 20, 20, 60))
                yield key, min(seed_count, self._workloads[key].max_seed_count)

    def _fill_queue(self) -> Iterator[int]:
        for index in range(MAX_FLOOD_SIZE):
            seed_count = 2 if index else len(self._workloads["slow"].seeds)
            campaign = self._submit_campaign(self._create_submission("slow", seed_count))
            if campaign is None:
                return
            yield campaign

    def _create_submission(self, workload: str, seed_count: int) -> Json:
        self._submission_count += 1
        key = f"{self._key_prefix}-{self._submission_count}"
        seeds = self._workloads[workload].seeds
        index = self._random.randint(0, len(seeds) - seed_count)
        if workload in NONDETERMINISTIC_WORKLOADS and self._random.random() < 0.5:
            # Seeds that an earlier campaign has decided make the farm revise that campaign.
            index = min(self._first_indexes.get(workload, index), len(seeds) - seed_count)
        self._first_indexes[workload] = index
        shrink_counts: tuple[int | None, ...] = (2, 4, None if seed_count <= 20 else 1)
        if self._workloads[workload].uses_audit_engine:
            shrink_counts = (0, 1)
        spec = self._specs[workload] | {
            "name": f"{self._workloads[workload].name} {key}",
            "seeds": {"first": str(seeds[index]), "count": seed_count},
            "execution_count": self._random.choice((1, 2, 2)),
            "max_shrink_count": self._random.choice(
                self._workloads[workload].shrink_counts or shrink_counts
            ),
        }
        return {"idempotency_key": key, "spec": spec}

    def _submit_campaign(self, submission: Json) -> int | None:
        status, answer = self._client.call_leader("submit_campaign", submission)
        if status != "ok":
            return None
        self.campaigns.append(answer["overview"]["id"])
        return self.campaigns[-1]

    def _wait_for_campaign(self, campaign: int) -> None:
        counts, deadline = None, 0.0
        while overview := self._read_campaign(campaign):
            if overview["state"] in ("complete", "canceled"):
                return
            if overview["counts"] != counts:
                counts, deadline = overview["counts"], time.monotonic() + PROGRESS_TIMEOUT_SECONDS
            if time.monotonic() > deadline:
                raise AuditError(
                    f"campaign {campaign} made no progress for {PROGRESS_TIMEOUT_SECONDS} s: "
                    f"{counts}"
                )
            time.sleep(POLL_SECONDS * (3 if self.name == FLOODING_TEAM else 1))

    def _read_campaign(self, campaign: int) -> Json:
        """Reads the overview, verdicts and failures. Returns the overview, or None on an error."""
        arguments = {"campaign": campaign, "wait_millis": 0}
        status, answer = self._client.call_leader("get_campaign", arguments)
        if status != "ok":
            return None
        overview = answer["overview"]
        page = {"campaign": campaign, "first": "0", "max_count": self._random.choice((32, 1000))}
        if self._read_pages("list_verdicts", page) - {overview["revision"]}:
            # The counts and the verdicts are comparable only within one revision.
            return self._read_campaign(campaign)
        if overview["state"] == "complete" and overview["counts"]["fail_count"]:
            self._read_pages("list_failures", page)
        return overview

    def _read_pages(self, method: str, arguments: Json) -> set[int | None]:
        """Returns the revisions of the pages."""
        revisions = set()
        while arguments["first"] is not None:
            status, answer = self._client.call_leader(method, arguments)
            if status != "ok":
                break
            revisions.add(answer.get("revision"))
            arguments = arguments | {"first": answer["next"]}
        return revisions


def submit_seed(workload: Workload, config_file: Path) -> int:
    """Submits one seed with the command. The team has the build for as long as that campaign.

    That of a costly workload is canceled, or the uploads alone would fill the team's queue.
    """
    client = ("--farm", config_file, "--retry-timeout", "5m")
    result = run_syncsim(
        *("campaign", "submit", *client, "--json", *workload.options, "--seed-count", 1),
        program=workload.program,
    )
    campaign = int(json.loads(result.stdout)["campaign_id"])
    if workload.shrink_counts:
        run_syncsim("campaign", "cancel", campaign, *client)
    return campaign


def upload_build(workload: Workload, config_file: Path, client: Client) -> Json:
    """Returns the campaign of `submit_seed` as `client` reads it."""
    arguments = {"campaign": submit_seed(workload, config_file), "wait_millis": 0}
    return client.fetch_answer("get_campaign", arguments)


def upload_builds(workloads: Iterable[Workload], config_files: Sequence[Path]) -> None:
    """Gives each team each build, because it can submit no other team's."""

    def upload_for_team(config_file: Path, team_workloads: list[Workload]) -> None:
        for workload in team_workloads:
            submit_seed(workload, config_file)

    with ThreadPoolExecutor() as executor:
        list(executor.map(partial(upload_for_team, team_workloads=list(workloads)), config_files))


def probe_node(client: Client, node: int, owner: Team, stop: threading.Event) -> None:
    """Reads `owner`'s latest campaign from `node`, whether or not that node leads."""
    while not stop.wait(POLL_SECONDS if client.team == owner.name else 10 * POLL_SECONDS):
        if owner.campaigns:
            arguments = {"campaign": owner.campaigns[-1], "wait_millis": 0}
            client.call_node(node, "get_campaign", arguments)
