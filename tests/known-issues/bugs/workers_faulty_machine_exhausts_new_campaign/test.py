"""One faulty machine gives `attempts_exhausted` to a whole campaign while the healthy machine is
busy."""

import signal
import time

from support.engines import SMALL_SCENARIO, create_stdio_project
from support.farm import Farm, create_delay_statement, start_farm
from support.outcome import TimingError, poll_until
from support.proxy import start_thread

IS_INTERMITTENT = True


def kill_executions(farm: Farm) -> None:
    """Kills every execution on the machine `faulty`, as a cgroup with too little memory does."""
    while True:
        for process in farm.list_executing_engines("faulty"):
            process.send_signal(signal.SIGKILL)
        time.sleep(0.02)


def test_behavior(is_control: bool) -> None:
    farm = start_farm()
    create_stdio_project(create_delay_statement(1))
    create_stdio_project(create_delay_statement(25), directory="slow")
    farm.start_worker("healthy")
    farm.start_worker("faulty", 2)
    campaign_id = farm.submit_campaign("--engine engine --seed-count 3 --scenario", SMALL_SCENARIO)
    farm.wait_for_campaign(campaign_id, expected=[0])
    start_thread(kill_executions, farm)
    if not is_control:
        farm.submit_campaign(
            "--engine slow --seed-count 1 --execution-count 1 --scenario",
            SMALL_SCENARIO,
            team="search",
        )
        if not poll_until(lambda: farm.list_executing_engines("healthy"), 30):
            raise TimingError("the slow seed did not start on the healthy machine")
        time.sleep(2)
    campaign_id = farm.submit_campaign("--engine engine --seed-count 8 --scenario", SMALL_SCENARIO)
    farm.export_campaign(campaign_id).expect_pass(symptom="attempts_exhausted")
