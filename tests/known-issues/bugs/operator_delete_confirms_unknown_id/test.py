"""`campaign delete` with a mistyped ID prints "deleted" and exits with 0."""

from support.farm import start_farm
from support.outcome import SetupError


def test_behavior(is_control: bool) -> None:
    farm = start_farm()
    first_id, last_id = (farm.submit_campaign("--scenario quick --seed-count 1") for _ in range(2))
    if first_id + 1 == last_id:
        raise SetupError(f"no ID is unassigned between {first_id} and {last_id}")
    farm.run_command("campaign cancel", first_id)
    unassigned_id = (last_id if is_control else first_id) + 1
    farm.run_command("campaign delete", unassigned_id, expected=(0, 2)).expect_status(
        2, symptom="deleted"
    )
