"""A discard leaves `nondeterminism` without any evidence if a healthy machine's shrink task exposed
the faulty machine."""

from support.engines import SMALL_SCENARIO, create_project_with_runtimes
from support.farm import start_farm
from support.outcome import wait_until

IS_INTERMITTENT = True


def test_behavior(is_control: bool) -> None:
    farm = start_farm()
    intact, damaged = create_project_with_runtimes()
    # Without shrink tasks, the wrong failures stay failures until the discard.
    options = "--max-shrink-count 0" if is_control else ""
    campaign_id = farm.submit_campaign(
        "--engine engine --seed-count 12 --scenario", SMALL_SCENARIO, options, env=intact
    )
    farm.start_worker("faulty", env=damaged)
    wait_until(lambda: farm.get_counts(campaign_id)["fail_count"] >= 2, "two wrong failures")
    farm.kill_process("faulty")
    for name in ("healthy-1", "healthy-2"):
        farm.start_worker(name, env=intact)
    farm.wait_for_campaign(campaign_id)
    farm.discard_results("faulty")
    farm.wait_for_campaign(campaign_id).expect_pass(symptom="nondeterminism")
