"""Reads the conclusions that the farm keeps of campaigns with equal inputs."""

import hashlib
import json

from .client import Client
from .history import EventLog, Json, Probe

TOPIC = "tasks"


class ConclusionReader:
    """Each campaign ran under other faults, and each read follows further ones."""

    def __init__(self, client: Client, probes: EventLog[Probe]) -> None:
        self._client = client
        self._probes = probes
        self._campaigns: list[int] = []
        self._first_digest: str | None = None

    def add_campaign(self, campaign: int) -> None:
        """`campaign` is complete, and was submitted with a gate."""
        self._campaigns.append(campaign)
        self._check_campaign(campaign)

    def check_all_campaigns(self) -> None:
        for campaign in self._campaigns:
            self._check_campaign(campaign)

    def _check_campaign(self, campaign: int) -> None:
        status = self._client.fetch_answer("get_campaign", {"campaign": campaign, "wait_millis": 0})
        gate = status["gates"][0]
        entries = self._list_judgements(campaign)
        # The machines differ between the campaigns.
        concluded_count = sum(
            bool(entry.pop("machines")) and "concluded" in entry["outcome"] for entry in entries
        )
        self._probes.append(
            Probe(
                TOPIC,
                f"the gate's state and conclusions with a machine in campaign {campaign}",
                [["complete", status["overview"]["counts"]["fail_count"]]],
                [gate["state"], concluded_count],
            )
        )
        digest = hashlib.sha256(json.dumps([gate["file_check"], entries]).encode()).hexdigest()
        self._first_digest = self._first_digest or digest
        description = f"the file checks and conclusions of campaign {campaign}"
        self._probes.append(Probe(TOPIC, description, [self._first_digest], digest))

    def _list_judgements(self, campaign: int) -> list[Json]:
        entries: list[Json] = []
        first: str | None = "0"
        while first is not None:
            arguments = {"campaign": campaign, "gate": 0, "first": first}
            page = self._client.fetch_answer("list_judgements", arguments)
            entries += page["entries"]
            first = page["next"]
        return entries
