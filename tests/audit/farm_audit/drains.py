"""Drains workers, as in docs/farm/workers.md."""

import signal
import time

from .client import PROGRESS_TIMEOUT_SECONDS
from .history import Probe
from .local_farm import LocalFarm
from .worker_history import count_unconfirmed_results

TOPIC = "drains"


def drain_workers(farm: LocalFarm, names: list[str], signals_engines: bool) -> list[Probe]:
    """Sends SIGTERM to the workers `names`, and waits for their exits. The farm must have a leader.

    With `signals_engines` their engines get it too, which must become no verdict.
    """
    start_offsets = {}
    deadline = time.monotonic() + PROGRESS_TIMEOUT_SECONDS
    for name in names:
        process = farm.get_process(name)
        # A worker that has only just started has no handler yet.
        while not process.has_signal_handler(signal.SIGTERM) and time.monotonic() < deadline:
            farm.verify_processes()
            time.sleep(0.05)
        history_file = farm.get_history_file(name)
        start_offsets[name] = history_file.stat().st_size if history_file.exists() else 0
        process.may_exit = True
        process.send_signal(signal.SIGTERM)
        if signals_engines:
            process.signal_descendants(signal.SIGTERM)
    probes = []
    for name, offset in start_offsets.items():
        status = farm.get_process(name).wait_for_exit()
        farm.kill_node(name)
        unconfirmed_count = count_unconfirmed_results(farm.get_history_file(name), offset)
        description = f"the exit status and the unconfirmed results of {name} after SIGTERM"
        probes.append(Probe(TOPIC, description, [[0, 0]], [status, unconfirmed_count]))
    return probes
