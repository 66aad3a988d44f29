"""A seed that takes down its worker together with the leader gets no verdict."""

import time

from support.engines import create_stdio_project
from support.farm import create_delay_statement, start_farm
from support.outcome import KnownFailure, wait_until

IS_INTERMITTENT = True
MAX_LOSS_COUNT = 14
# This exceeds scheduler.lease_timeout.
DOWNTIME_SECONDS = 7


def test_behavior(is_control: bool) -> None:
    farm = start_farm(3)
    create_stdio_project(create_delay_statement(20))
    campaign_id = farm.submit_campaign("--engine engine --scenario quick --seed-count 1")
    for loss_count in range(MAX_LOSS_COUNT):
        farm.start_worker("worker", machine_name=f"machine-{loss_count % 3}")
        wait_until(
            lambda: (
                farm.list_executing_engines("worker")
                or farm.get_counts(campaign_id)["pending_count"] == 0
            ),
            "an execution",
        )
        leader = farm.find_leader()
        if not is_control:
            farm.kill_process(f"store-{leader}")
        farm.kill_process("worker")
        time.sleep(DOWNTIME_SECONDS)
        if not is_control:
            farm.start_store(leader)
            farm.wait_for_stores()
        if farm.get_counts(campaign_id)["pending_count"] == 0:
            return
    raise KnownFailure(f"the seed has no verdict after {MAX_LOSS_COUNT} losses of its worker")
