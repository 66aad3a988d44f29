"""A full farm says "delete old campaigns", but still refuses after a third of them were deleted."""

import time

from support.commands import INCOMPLETE_STATUS, Result
from support.disk import limit_store_disk
from support.farm import Farm
from support.outcome import TimingError

IS_INTERMITTENT = True


def submit_next_campaign(farm: Farm, index: int) -> Result:
    return farm.run_command(
        "campaign submit --scenario quick --engine-option bug=duplicate_applied",
        f"--first-seed {index * 100} --seed-count 100 --max-shrink-count 0",
        expected=(0, INCOMPLETE_STATUS),
    )


def test_behavior(is_control: bool) -> None:
    farm = Farm()
    limit_store_disk(274)
    farm.start_store(1)
    farm.wait_for_stores()
    farm.start_worker("machine-1", 2)
    campaign_ids: list[int] = []
    while (result := submit_next_campaign(farm, len(campaign_ids))).status == 0:
        campaign_ids.append(int(result.stdout))
        farm.wait_for_campaign(campaign_ids[-1], expected=[1])
    time.sleep(5)
    if not submit_next_campaign(farm, len(campaign_ids)).find_line("disk space"):
        raise TimingError(f"the disk is not full after {len(campaign_ids)} campaigns")
    for campaign_id in campaign_ids[: -1 if is_control else len(campaign_ids) // 3]:
        farm.run_command("campaign delete", campaign_id)
    time.sleep(10)
    submit_next_campaign(farm, len(campaign_ids)).expect_pass(symptom="disk space")
