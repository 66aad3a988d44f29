"""`attempts_exhausted` follows from three kills that are not successive."""

import signal

from support.engines import SMALL_SCENARIO, create_stdio_project
from support.farm import create_delay_statement, start_farm
from support.outcome import wait_until
from support.processes import Process

IS_INTERMITTENT = True


def test_behavior(is_control: bool) -> None:
    farm = start_farm()
    create_stdio_project(create_delay_statement(3))
    farm.start_worker("machine-1")
    campaign_id = farm.submit_campaign("--engine engine --seed-count 1 --scenario", SMALL_SCENARIO)
    known_process_ids: set[int] = set()

    def find_new_engine() -> Process | None:
        engines = farm.list_executing_engines("machine-1")
        return next(
            (engine for engine in engines if engine.process_id not in known_process_ids), None
        )

    # The control omits the first kill.
    for is_killed in [True, False, True, True][is_control:]:
        process = wait_until(find_new_engine, "a further execution")
        known_process_ids.add(process.process_id)
        if is_killed:
            process.send_signal(signal.SIGKILL)
    farm.export_campaign(campaign_id).expect_pass(symptom="attempts_exhausted")
