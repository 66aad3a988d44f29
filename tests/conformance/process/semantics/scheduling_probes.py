"""The scheduling settings of Linux. main.py runs these like those of probes.py."""

import grp
import os
import pwd
import resource
import threading
from concurrent.futures import ThreadPoolExecutor
from functools import partial

from probes import Operation, capture_outcome, run_in_child

MISSING_PROCESS_ID = 1 << 30


def probe_priority() -> object:
    get_priority = partial(os.getpriority, os.PRIO_PROCESS, 0)
    os.setpriority(os.PRIO_PROCESS, 0, 100)
    return get_priority(), run_in_child(get_priority)


def probe_policy() -> object:
    os.sched_setscheduler(0, os.SCHED_BATCH, os.sched_param(0))
    operations: list[Operation] = [
        partial(os.sched_getscheduler, 0),
        partial(os.sched_getscheduler, -1),
        partial(os.sched_setparam, 0, os.sched_param(1)),
        partial(os.sched_get_priority_min, -23),
        partial(os.sched_get_priority_max, os.SCHED_RR),
    ]
    return [capture_outcome(operation) for operation in operations]


def probe_affinity() -> object:
    expected = {max(os.sched_getaffinity(0))}
    os.sched_setaffinity(0, expected)
    return os.sched_getaffinity(0) == expected, capture_outcome(
        partial(os.sched_setaffinity, 0, [])
    )


def probe_settings_of_missing_process() -> object:
    operations: list[Operation] = [
        partial(os.sched_getaffinity, MISSING_PROCESS_ID),
        partial(os.getpriority, os.PRIO_PROCESS, MISSING_PROCESS_ID),
        partial(resource.prlimit, MISSING_PROCESS_ID, resource.RLIMIT_AS),
    ]
    return [capture_outcome(operation) for operation in operations]


def probe_settings_of_zombie_and_thread() -> object:
    zombie_id = os.fork() or os._exit(0)
    os.waitid(os.P_PID, zombie_id, os.WEXITED | os.WNOWAIT)
    os.setpriority(os.PRIO_PROCESS, zombie_id, 19)
    os.sched_setaffinity(zombie_id, os.sched_getaffinity(1) | os.sched_getaffinity(0))
    resource.prlimit(zombie_id, resource.RLIMIT_CORE)
    with ThreadPoolExecutor() as pool:
        resource.prlimit(pool.submit(threading.get_native_id).result(), resource.RLIMIT_CORE)
    return os.getpriority(os.PRIO_PROCESS, zombie_id)


def probe_names_of_root() -> object:
    return pwd.getpwuid(0).pw_name, grp.getgrgid(0).gr_name
