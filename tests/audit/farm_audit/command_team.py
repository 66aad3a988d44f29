"""A team that uses the `syncsim` command, and uploads new builds, while faults are injected."""

import filecmp
import json
import random
import shutil
import threading
import time
from dataclasses import dataclass
from pathlib import Path

from .client import PROGRESS_TIMEOUT_SECONDS
from .exports import read_export
from .history import EventLog, Export, Probe
from .program import ALL_STATUSES, AuditError, run_syncsim
from .workloads import Workload, build_audit_engine, select_scenario

COMMAND_TEAM = "audit-command"
WORKLOADS = ("mutated", "mutated", "mutated", "correct", "buggy", "trapped")
# Each new build takes 7 MiB in a worker's cache.
MIN_PERIOD_SECONDS = 3
MAX_RETAINED_COUNT = 8


@dataclass
class Campaign:
    """`build_file` is set if the campaign has a build of its own."""

    directory: Path
    workload: str
    seeds: range
    options: tuple[object, ...]
    build_file: Path | None
    id: int = 0
    is_canceled: bool = False


class CommandTeam:
    def __init__(
        self,
        directory: Path,
        config_file: Path,
        workloads: dict[str, Workload],
        exports: EventLog[Export],
        probes: EventLog[Probe],
        seed: int,
    ) -> None:
        self._directory = directory
        self._config_file = config_file
        self._workloads = workloads
        self._exports = exports
        self._probes = probes
        self._random = random.Random(f"commands {seed}")
        self._retained: list[Campaign] = []
        self.program = workloads["correct"].program

    def run_campaigns(self, stop: threading.Event) -> None:
        actions = [self._submit_and_wait, self._run_and_resume, self._submit_and_cancel]
        while True:
            for action in self._random.sample(actions, len(actions)):
                next_start = time.monotonic() + MIN_PERIOD_SECONDS
                self._retained.append(action())
                if len(self._retained) > MAX_RETAINED_COUNT:
                    self._delete_campaign(self._retained.pop(self._random.randrange(4)))
                if stop.wait(next_start - time.monotonic()):
                    return

    def export_retained_campaigns(self) -> None:
        for campaign in self._retained:
            self._export_campaign(campaign)
            shutil.rmtree(campaign.directory)

    def _draw_campaign(self) -> Campaign:
        name = self._random.choice([name for name in WORKLOADS if name in self._workloads])
        return self._create_campaign(name, self._random.randint(1, 8))

    def _create_campaign(self, name: str, seed_count: int) -> Campaign:
        workload = self._workloads[name]
        directory = self._directory / f"{time.time_ns():x}"
        directory.mkdir(parents=True)
        start = self._random.randint(0, len(workload.seeds) - seed_count)
        seeds = workload.seeds[start : start + seed_count]
        options: tuple[object, ...] = workload.options
        build_file = None
        if workload.uses_audit_engine:
            build_file = directory / "engine.build"
            build_audit_engine(build_file, salt=directory.name)
            options = ("--engine", build_file, *select_scenario("engine"))
        options += ("--first-seed", seeds.start, "--seed-count", seed_count)
        options += ("--max-shrink-count", 1)
        return Campaign(directory, workload.name, seeds, options, build_file)

    def _run_command(self, *arguments: object, is_result: bool = False) -> tuple[int, str]:
        """Runs `syncsim campaign`. Unless its status `is_result`, it must succeed."""
        result = run_syncsim(
            *("campaign", *arguments, "--farm", self._config_file, "--retry-timeout", "5m"),
            expected_statuses=ALL_STATUSES if is_result else (0,),
            program=self.program,
        )
        return result.returncode, result.stdout

    def _submit_campaign(self, campaign: Campaign) -> int:
        key = campaign.directory.name
        return int(self._run_command("submit", *campaign.options, "--idempotency-key", key)[1])

    def _submit_and_wait(self) -> Campaign:
        campaign = self._draw_campaign()
        campaign.id = self._submit_campaign(campaign)
        repeated_id = self._submit_campaign(campaign)
        self._probes.append(Probe("commands", "repeated submission", [campaign.id], repeated_id))
        self._wait_and_export(campaign)
        return campaign

    def _submit_and_cancel(self) -> Campaign:
        campaign = self._create_campaign("slow", 200)
        campaign.id = self._submit_campaign(campaign)
        campaign.is_canceled = True
        self._run_command("cancel", campaign.id)
        self._wait_and_export(campaign)
        return campaign

    def _run_and_resume(self) -> Campaign:
        """Interrupts `run` during its upload or its campaign, and resumes it until it ends."""
        campaign = self._draw_campaign()
        output_directory = campaign.directory / "run"
        timeout, status = f"{self._random.randint(10, 400)}ms", 4
        deadline = time.monotonic() + 2 * PROGRESS_TIMEOUT_SECONDS
        # `run` also exits with 4 if an outage lasts over 15 s.
        while status == 4 and time.monotonic() < deadline:
            status = run_syncsim(
                *("run", *campaign.options, "--farm", self._config_file, "--timeout", timeout),
                *("--output-directory", output_directory),
                expected_statuses=ALL_STATUSES,
                program=self.program,
            ).returncode
            self._record_export(campaign, output_directory, "run", status, is_interrupted=True)
            timeout = "5m"
        if status not in (0, 1, 3):
            raise AuditError(f"the resumed run in {output_directory} exited with status {status}")
        campaign.id = int(
            json.loads((output_directory / "summary.json").read_text())["campaign_id"]
        )
        return campaign

    def _wait_and_export(self, campaign: Campaign) -> None:
        statuses = {
            name: self._run_command(name, campaign.id, is_result=True)[0]
            for name in ("wait", "status")
        }
        export_status = self._export_campaign(campaign)
        for name, status in statuses.items():
            description = f"campaign {name} {campaign.id} exits like its export"
            self._probes.append(Probe("commands", description, [export_status], status))

    def _export_campaign(self, campaign: Campaign) -> int:
        output_directory = campaign.directory / "export"
        arguments = ("export", campaign.id, "--output-directory", output_directory)
        status, _ = self._run_command(*arguments, is_result=True)
        command = f"campaign export {campaign.id}"
        self._record_export(campaign, output_directory, command, status, campaign.is_canceled)
        shutil.rmtree(output_directory, ignore_errors=True)
        return status

    def _record_export(
        self, campaign: Campaign, directory: Path, command: str, status: int, is_interrupted: bool
    ) -> None:
        self._exports.append(
            read_export(
                directory, command, campaign.workload, campaign.seeds, status, is_interrupted
            )
        )
        if campaign.build_file and status != 4:
            builds = directory.glob("builds/*")
            matches = [filecmp.cmp(path, campaign.build_file, shallow=False) for path in builds]
            description = f"{command} has the submitted build"
            self._probes.append(Probe("commands", description, [[True]], matches))

    def _delete_campaign(self, campaign: Campaign) -> None:
        """Exports it first, to show that its build and verdicts survived the faults since."""
        self._export_campaign(campaign)
        self._run_command("delete", campaign.id)
        status, _ = self._run_command("status", campaign.id, is_result=True)
        self._probes.append(Probe("commands", "status of a deleted campaign", [2], status))
        shutil.rmtree(campaign.directory)
