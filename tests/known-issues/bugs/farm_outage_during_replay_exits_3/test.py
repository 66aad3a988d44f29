"""`replay --farm` exits with 3 for any error of the farm during the command.

An outage takes 5 minutes of retries, so this test uses a revocation, which must give exit status 2.
"""

import subprocess

from support.commands import Result, run_syncsim, start_syncsim
from support.farm import start_farm

IS_INTERMITTENT = True
REVOKE_COMMAND = "farm revoke farm --team notes"


def test_behavior(is_control: bool) -> None:
    farm = start_farm()
    if is_control:
        run_syncsim(REVOKE_COMMAND)
    process = start_syncsim(
        "replay --seed 0 --scenario quick --farm", farm.get_client_config(), stderr=subprocess.PIPE
    )
    assert process.stderr
    output = ""
    for line in process.stderr:
        # Without a worker, the command prints this warning once its first task is queued.
        if "waiting for one" in line and "waiting for one" not in output:
            run_syncsim(REVOKE_COMMAND)
        output += line
    print(output)
    Result(process.wait(), "", output).expect_status(2, symptom="revoked")
