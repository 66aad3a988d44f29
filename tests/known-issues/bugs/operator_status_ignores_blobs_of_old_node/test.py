"""`farm status --wait` accepts a node of an earlier release that lacks a confirmed build."""

import json
from pathlib import Path

from support.commands import INCOMPLETE_STATUS, run_syncsim
from support.engines import SMALL_SCENARIO
from support.farm import start_farm
from support.files import write_file
from support.outcome import TimingError, check_symptom
from support.preload import preload_library
from support.releases import select_programs

IS_INTERMITTENT = True
# The node whose ID is in the name of a file `stall-ID` never finishes saving a blob.
LIBRARY_SOURCE = """#include <fcntl.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>
int rename(const char *source, const char *target) {
    const char *directory = strstr(target, "store-");
    char flag_path[] = "stall-0";
    if (directory && strstr(directory, "/build-")) flag_path[6] = directory[6];
    while (access(flag_path, F_OK) == 0) sleep(1);
    return renameat(AT_FDCWD, source, AT_FDCWD, target);
}
"""


def test_behavior(is_control: bool) -> None:
    with select_programs(is_released=not is_control):
        with preload_library(LIBRARY_SOURCE):
            farm = start_farm(store_count=3)
        leader_id = json.loads(run_syncsim("farm status farm --wait 10m --json").stdout)["leader"]
        follower_id = leader_id % 3 + 1
        write_file(f"stall-{follower_id}", "")
        farm.submit_campaign("--seed-count 1 --scenario", SMALL_SCENARIO)
    result = run_syncsim("farm status farm --wait 10s", expected=(0, INCOMPLETE_STATUS))
    if list(Path(f"farm/store-{follower_id}/data").glob("build-*")):
        raise TimingError(f"store node {follower_id} has saved a blob")
    check_symptom(f"exit status {result.status} beside a node without blobs", result.status == 0)
