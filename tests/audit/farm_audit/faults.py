"""Injects faults into a local farm, within the limits of docs/farm/operations.md."""

import itertools
import random
import signal
import threading
import time
from collections.abc import Callable, Iterable
from functools import partial

from .client import Client
from .disk import Disk
from .drains import drain_workers
from .history import EventLog, Fault, Probe, get_time_micros
from .local_farm import LocalFarm
from .proxy import Link
from .stopping_faults import StoppingFaults

# The longest exceeds the default lease timeout of 6 s.
HOLD_SECONDS = (0.1, 0.5, 1.5, 2.5, 4.0, 7.0)


def get_links(senders: Iterable[str], receivers: Iterable[str]) -> set[Link]:
    return set(itertools.product(senders, receivers))


class FaultInjector:
    """Runs every kind of fault once per shuffled round, each after all store nodes recovered."""

    def __init__(
        self,
        farm: LocalFarm,
        client: Client,
        log: EventLog[Fault],
        probes: EventLog[Probe],
        seed: int,
        stop: threading.Event,
    ) -> None:
        self._farm = farm
        self._client = client
        self._log = log
        self._probes = probes
        self._random = random.Random(f"faults {seed}")
        self._stop = stop
        self._max_minority_size = len(farm.stores) // 2
        self._leader = farm.stores[0]
        self._kind = ""
        self._stopping_faults = StoppingFaults(farm, client, probes, self._random, self._hold_fault)

    def run_faults(self) -> None:
        kinds = list(self._list_faults())
        # The shortest run has a drain too. The workers need a moment to start their first tasks.
        self._stop.wait(1)
        self._farm.wait_for_recovery(self._client)
        self._drain_workers(signals_engines=False)
        while True:
            for kind in self._random.sample(kinds, len(kinds)):
                if not self.run_fault(kind):
                    return

    def run_fault(self, kind: str) -> bool:
        """Returns False instead if `stop` is set."""
        self._kind = kind
        self._leader = self._farm.wait_for_recovery(self._client)
        if self._stop.wait(self._random.uniform(0.1, 1.0)):
            return False
        self._list_faults()[kind]()
        return True

    def _list_faults(self) -> dict[str, Callable[[], None]]:
        stopping = self._stopping_faults
        minority, majority, workers = self._pick_minority, self._pick_majority, self._pick_workers
        return {
            "kill_minority": partial(self._restart_nodes, minority, Disk.back_up_files),
            "wipe_minority": partial(self._restart_nodes, minority, Disk.wipe_files),
            "roll_back_minority": partial(self._restart_nodes, minority, Disk.roll_back_files),
            "kill_majority": partial(self._restart_nodes, majority, Disk.back_up_files),
            "kill_all_and_lose_minority": partial(
                self._restart_nodes, self._shuffle_stores, self._lose_disk
            ),
            "pause_minority": partial(self._pause_nodes, minority),
            "pause_majority": partial(self._pause_nodes, majority),
            "isolate_minority": partial(self._isolate_nodes, minority, True, True),
            "block_minority_outbound": partial(self._isolate_nodes, minority, True, False),
            "block_minority_inbound": partial(self._isolate_nodes, minority, False, True),
            "isolate_all": self._isolate_all_stores,
            "cut_one_link": self._cut_one_link,
            "stale_majority": self._form_stale_majority,
            "kill_workers": partial(self._restart_nodes, workers, Disk.wipe_files),
            "drain_workers": partial(self._drain_workers, False),
            "drain_workers_and_engines": partial(self._drain_workers, True),
            "pause_workers": partial(self._pause_nodes, workers),
            "isolate_workers": partial(self._isolate_nodes, workers, True, True),
            "block_worker_replies": partial(self._isolate_nodes, workers, False, True),
            "corrupt_worker_caches": partial(self._restart_nodes, workers, self._corrupt_disk),
            "kill_runners": self._kill_runners,
            "pause_runners": self._pause_runners,
            "damage_extracted_builds": self._damage_extracted_builds,
            "corrupt_stopped_minority": partial(stopping.corrupt_disks, minority, False),
            "corrupt_running_minority": partial(stopping.corrupt_disks, minority, True),
            "fill_minority": partial(stopping.fill_disks, minority, False),
            "fill_majority_and_lose_minority": partial(stopping.fill_disks, majority, True),
            "replace_running_node": partial(stopping.replace_running_node, minority),
        }

    def _shuffle_stores(self) -> list[str]:
        """Returns all store nodes, with the leader first in more than half of the calls."""
        stores = self._random.sample(self._farm.stores, len(self._farm.stores))
        if self._random.random() < 0.5:
            stores.sort(key=lambda name: name != self._leader)
        return stores

    def _pick_minority(self) -> list[str]:
        return self._shuffle_stores()[: self._random.randint(1, self._max_minority_size)]

    def _pick_majority(self) -> list[str]:
        return self._shuffle_stores()[-self._max_minority_size - 1 :]

    def _pick_workers(self) -> list[str]:
        workers = self._farm.workers
        return self._random.sample(workers, self._random.randint(1, len(workers) - 1))

    def _lose_disk(self, disk: Disk) -> None:
        disk.lose_files(self._random)

    def _corrupt_disk(self, disk: Disk) -> None:
        disk.corrupt_files(self._random)

    def _hold_fault(self, targets: list[str], unavailable_nodes: list[str]) -> None:
        """Waits, and records that `unavailable_nodes` could not vote for the others meanwhile."""
        stores = self._farm.stores
        nodes = [index + 1 for index, name in enumerate(stores) if name in unavailable_nodes]
        is_total_outage = len(nodes) > self._max_minority_size
        if is_total_outage:
            nodes = self._client.nodes
        start = get_time_micros()
        time.sleep(self._random.choice(HOLD_SECONDS))
        end = get_time_micros()
        self._log.append(Fault(self._kind, targets, start, end, nodes, is_total_outage))

    def _heal_network(self) -> None:
        self._farm.network.set_blocked_links([], resets_connections=self._random.random() < 0.5)

    def _restart_nodes(
        self, pick_nodes: Callable[[], list[str]], change_disk: Callable[[Disk], None]
    ) -> None:
        """Applies `change_disk` to no more than a minority of the nodes."""
        names = pick_nodes()
        for name in names:
            self._farm.kill_node(name)
        self._hold_fault(names, names)
        for name in names[: self._max_minority_size]:
            change_disk(self._farm.get_disk(name))
        for name in names:
            self._farm.start_node(name)

    def _pause_nodes(self, pick_nodes: Callable[[], list[str]]) -> None:
        names = pick_nodes()
        for name in names:
            self._farm.get_process(name).pause_threads()
        self._hold_fault(names, names)
        for name in names:
            self._farm.get_process(name).resume_threads()

    def _get_partition_links(
        self, names: list[str], blocks_outbound: bool = True, blocks_inbound: bool = True
    ) -> set[Link]:
        others = [name for name in self._farm.stores if name not in names]
        outbound = get_links(names, others) if blocks_outbound else set()
        return outbound | (get_links(others, names) if blocks_inbound else set())

    def _isolate_nodes(
        self, pick_nodes: Callable[[], list[str]], blocks_outbound: bool, blocks_inbound: bool
    ) -> None:
        """Clients and workers still reach an isolated store node, so that it can answer wrongly."""
        names = pick_nodes()
        links = self._get_partition_links(names, blocks_outbound, blocks_inbound)
        self._farm.network.set_blocked_links(links)
        self._hold_fault(names, names)
        self._heal_network()

    def _isolate_all_stores(self) -> None:
        stores = self._farm.stores
        self._farm.network.set_blocked_links(get_links(stores, stores))
        self._hold_fault(stores, stores)
        self._heal_network()

    def _cut_one_link(self) -> None:
        first, second = self._shuffle_stores()[:2]
        self._farm.network.set_blocked_links([(first, second), (second, first)])
        self._hold_fault([first, second], [])
        self._heal_network()

    def _form_stale_majority(self) -> None:
        """Joins a lagging minority with a node that lost its disk: a majority without the data."""
        replaced_node, *others = self._shuffle_stores()
        current, lagging = others[: self._max_minority_size], others[self._max_minority_size :]
        self._farm.network.set_blocked_links(self._get_partition_links(lagging))
        self._kind = "isolate_minority"
        self._hold_fault(lagging, lagging)
        self._farm.kill_node(replaced_node)
        self._lose_disk(self._farm.get_disk(replaced_node))
        links = self._get_partition_links(current)
        self._farm.network.set_blocked_links(links, resets_connections=True)
        self._farm.start_node(replaced_node)
        self._kind = "stale_majority"
        self._hold_fault([replaced_node, *lagging], [replaced_node, *current])
        self._heal_network()

    def _drain_workers(self, signals_engines: bool) -> None:
        names = self._pick_workers()
        start = get_time_micros()
        for probe in drain_workers(self._farm, names, signals_engines):
            self._probes.append(probe)
        self._log.append(Fault("drain_workers", names, start, get_time_micros(), [], False))
        for name in names:
            self._farm.start_node(name)

    def _kill_runners(self) -> None:
        names = self._pick_workers()
        for name in names:
            self._farm.get_process(name).signal_descendants(signal.SIGKILL)
        self._hold_fault(names, [])

    def _pause_runners(self) -> None:
        names = self._pick_workers()
        for name in names:
            self._farm.get_process(name).signal_descendants(signal.SIGSTOP)
        self._hold_fault(names, [])
        for name in names:
            self._farm.get_process(name).signal_descendants(signal.SIGCONT)

    def _damage_extracted_builds(self) -> None:
        names = self._pick_workers()
        for name in names:
            self._farm.get_disk(name).damage_extracted_builds(random.Random(self._random.random()))
        self._hold_fault(names, [])
