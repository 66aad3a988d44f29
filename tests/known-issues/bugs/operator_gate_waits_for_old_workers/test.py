"""During an upgrade, a new client cannot export an old campaign with `--known-failures`."""

import os

from support.commands import CHECKOUT, INCOMPLETE_STATUS, run_program
from support.farm import Farm
from support.outcome import TimingError

IS_INTERMITTENT = True
SYMPTOM = "Not executed yet"
RELEASED_COMMIT = "823fabe58f36da5a240240037c01377fb0612864"


def test_behavior(is_control: bool) -> None:
    run_program(CHECKOUT / "scripts/build-release", RELEASED_COMMIT)
    released = os.environ | {
        "PATH": f"{CHECKOUT}/target/release-{RELEASED_COMMIT[:7]}:{os.environ['PATH']}"
    }
    farm = Farm(env=released)
    farm.start_store(1, env=released)
    farm.start_worker("machine-1", 2, env=released)
    campaign_id = farm.submit_campaign(
        "--scenario quick --seed-count 6 --engine-option bug=ack_before_sync", env=released
    )
    farm.wait_for_campaign(campaign_id, expected=[1], env=released)
    export = f"campaign export {campaign_id} --output-directory"
    farm.run_command(export, "first", expected=[1], env=released)
    farm.kill_process("store-1")
    farm.start_store(1)
    farm.wait_for_stores()
    gate_options = "--known-failures first/failures"
    farm.run_command(export, "released", gate_options, env=released)
    if is_control:
        farm.kill_process("machine-1")
        farm.start_worker("machine-1", 2)
    result = farm.run_command(
        export, "current", gate_options, "--timeout 60s", expected=(0, INCOMPLETE_STATUS)
    )
    if result.status != 0 and not result.find_line(SYMPTOM):
        raise TimingError("the gate has executed the known failures, and timed out later")
    result.expect_pass(symptom=SYMPTOM)
