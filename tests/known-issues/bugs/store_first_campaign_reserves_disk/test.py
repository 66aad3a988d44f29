"""A team's first campaign may reserve the whole disk."""

import time

from support.disk import limit_store_disk
from support.farm import Farm

IS_INTERMITTENT = True


def test_behavior(is_control: bool) -> None:
    farm = Farm()
    limit_store_disk(1870)
    farm.start_store(1)
    farm.wait_for_stores()
    for seed_count in [2_000_000] * 5 if is_control else [10_000_000]:
        farm.run_command(
            "campaign submit --scenario quick --seed-count", seed_count, expected=range(5)
        )
        time.sleep(1)
    result = farm.run_command(
        "campaign submit --scenario quick --seed-count 5000", team="search", expected=range(5)
    )
    result.expect_pass(symptom="disk space")
