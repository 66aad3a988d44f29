"""`campaign export` holds a whole large build in memory."""

import os

from support.commands import INCOMPLETE_STATUS, start_syncsim
from support.engines import create_stdio_project
from support.farm import start_farm
from support.outcome import SetupError, check_symptom

IS_INTERMITTENT = True
# Above 256 MiB, docs/builds.md promises that a command holds only the small files in memory.
BUILD_MEBIBYTES = 320
SUBMIT_OPTIONS = "--engine engine --scenario quick --seed-count 1"


def test_behavior(is_control: bool) -> None:
    farm = start_farm()
    create_stdio_project()
    for index in range(BUILD_MEBIBYTES):
        with open(f"engine/data/{index}", "wb") as file:
            file.write(b"%d" % index)
            file.truncate(1 << 20)
    command = f"submit {SUBMIT_OPTIONS}"
    if not is_control:
        command = f"export {farm.submit_campaign(SUBMIT_OPTIONS)} --output-directory output"
    process = start_syncsim("campaign", command, "--farm", farm.get_client_config())
    _, wait_status, usage = os.wait4(process.pid, 0)
    if os.waitstatus_to_exitcode(wait_status) != (0 if is_control else INCOMPLETE_STATUS):
        raise SetupError(f"`campaign {command}` ended with the wait status {wait_status}")
    peak_mebibytes = usage.ru_maxrss >> 10
    check_symptom(
        f"the peak memory is {peak_mebibytes} MiB for a build of {BUILD_MEBIBYTES} MiB",
        peak_mebibytes > BUILD_MEBIBYTES,
    )
