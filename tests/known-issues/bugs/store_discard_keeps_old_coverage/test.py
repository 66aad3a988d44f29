"""A discard keeps a machine's coverage from before version 4, which can hide a vacuous campaign."""

import json

from support.commands import INCOMPLETE_STATUS, run_syncsim
from support.engines import SMALL_SCENARIO
from support.farm import start_farm
from support.outcome import check_symptom
from support.processes import kill_descendants
from support.releases import select_programs


def test_behavior(is_control: bool) -> None:
    with select_programs(is_released=not is_control):
        farm = start_farm()
        farm.start_worker("faulty")
        campaign = farm.submit_campaign("--seed-count 2 --scenario", SMALL_SCENARIO)
        farm.run_command(f"campaign wait {campaign} --timeout 20m")
    kill_descendants()
    farm.start_stores()
    run_syncsim("farm discard-results farm --machine faulty")
    result = farm.run_command(f"campaign status {campaign} --json", expected=[INCOMPLETE_STATUS])
    edit_count = json.loads(result.stdout)["coverage"]["checked_edit_count"]
    check_symptom(f"without any result, {edit_count} edits count as checked", edit_count > 0)
