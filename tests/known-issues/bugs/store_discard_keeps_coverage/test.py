"""A discard keeps the faulty machine's coverage, so a campaign whose reruns all pass exits with
3."""

from support.commands import read_json
from support.engines import SMALL_SCENARIO, create_project_with_runtimes
from support.farm import start_farm
from support.outcome import check_outcome


def test_behavior(is_control: bool) -> None:
    farm = start_farm()
    intact, damaged = create_project_with_runtimes()
    options = "--engine engine --seed-count 12 --max-shrink-count 0 --scenario"
    campaign_id = farm.submit_campaign(options, SMALL_SCENARIO, env=intact)
    farm.start_worker("faulty", env=intact if is_control else damaged)
    farm.wait_for_campaign(campaign_id, expected=[0 if is_control else 1])
    farm.kill_process("faulty")
    farm.discard_results("faulty")
    for name in ("healthy-1", "healthy-2"):
        farm.start_worker(name, env=intact)
    status = farm.export_campaign(campaign_id).status
    summary = read_json("output/summary.json")
    counts = (summary["pass_count"], summary["coverage"]["checked_edit_count"])
    check_outcome(
        f"exit status {status}; the counts of passes and checked edits are {counts}",
        is_correct=status == 0,
        has_symptom=counts == (12, 0),
    )
