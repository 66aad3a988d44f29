"""After `discard-results --machine HOST`, the host's next boot decides the discarded seeds."""

from support.commands import INCOMPLETE_STATUS
from support.farm import start_farm
from support.outcome import check_outcome

IS_INTERMITTENT = True


def test_behavior(is_control: bool) -> None:
    farm = start_farm()
    # The names have the form of the default one, HOST/BOOT_ID.
    farm.start_worker("first", machine_name="faulty/first-boot")
    campaign_id = farm.submit_campaign("--scenario quick --seed-count 20")
    farm.wait_for_campaign(campaign_id, expected=[0])
    farm.kill_process("first")
    farm.discard_results("faulty")
    farm.start_worker(
        "second", machine_name="faulty/first-boot" if is_control else "faulty/second-boot"
    )
    status = farm.poll_campaign(campaign_id, 20).status
    check_outcome(
        f"with only the discarded host, `campaign wait` exits with {status}",
        is_correct=status == INCOMPLETE_STATUS,
        has_symptom=status == 0,
    )
