"""A stopped runner holds a shrink task forever, so the campaign never ends."""

import signal

from support.commands import INCOMPLETE_STATUS
from support.engines import CONFORMANCE
from support.farm import start_farm
from support.outcome import TimingError, check_symptom, poll_until, wait_until
from support.processes import Process, list_descendants

IS_INTERMITTENT = True


def test_behavior(is_control: bool) -> None:
    farm = start_farm()
    farm.start_worker("machine-1")
    farm.start_worker("machine-2")
    worker_id = farm.processes["machine-1"].pid
    campaign_id = farm.submit_campaign(
        "--engine",
        CONFORMANCE / "python",
        "--scenario",
        CONFORMANCE / "scenario.toml",
        "--engine-option defect=ack_before_sync --seed-count 10 --handler-timeout 1s",
    )
    wait_until(lambda: farm.get_counts(campaign_id)["pending_count"] == 0, "the verdicts")

    def list_executing_processes() -> list[Process]:
        processes = list_descendants(worker_id)
        return processes if any(process.name == "python3" for process in processes) else []

    processes = poll_until(list_executing_processes, 20)
    if not processes or farm.get_counts(campaign_id)["pending_shrink_count"] < 2:
        raise TimingError("machine-1 is not shrinking")
    for process in wait_until(list_executing_processes, "an execution"):
        # The control omits the runner's fork server.
        if not is_control or process.parent_id != worker_id:
            process.send_signal(signal.SIGSTOP)
    # The limit on a handler's wall time is 6 s, and that on the start of an execution is 60 s.
    status = farm.poll_campaign(campaign_id, 130).status
    pending_count = farm.get_counts(campaign_id)["pending_shrink_count"]
    if status == INCOMPLETE_STATUS and pending_count > 1:
        raise TimingError(f"{pending_count} shrink tasks are pending, so machine-2 is not idle")
    check_symptom(
        f"after 130 s, {pending_count} shrink task is pending", status == INCOMPLETE_STATUS
    )
