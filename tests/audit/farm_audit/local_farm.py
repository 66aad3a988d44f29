"""The store and worker processes of a farm on loopback."""

import json
import os
import re
import shutil
import time
from pathlib import Path

from .client import PROGRESS_TIMEOUT_SECONDS, Client
from .disk import Disk
from .node_process import NodeProcess
from .program import AuditError, get_program_path, run_syncsim
from .proxy import Network

WORKER_COUNT = 3
JOB_COUNT = 2
MAX_CAMPAIGN_COUNT_PER_TEAM = 20
STORE_PORT = 17400
SUCCESSOR_PORT = 17410


def get_host(number: int) -> str:
    """With addresses derived from the process ID, no other program takes a killed node's port."""
    return f"127.{1 + os.getpid() // 256 % 254}.{os.getpid() % 256}.{number}"


def update_settings(path: Path, settings: dict[str, object]) -> None:
    """Atomically replaces values in the TOML file `path`."""
    text = path.read_text()
    for key, value in settings.items():
        pattern = rf"(?m)^{key} = (\[[^\]]*\]|.*)"
        text, match_count = re.subn(pattern, f"{key} = {json.dumps(value)}", text)
        if match_count != 1:
            raise AuditError(f"{path} has {match_count} lines for {key}, expected 1")
    replace_text(path, text)


def replace_text(path: Path, text: str) -> None:
    temporary_file = path.with_suffix(".new")
    temporary_file.write_text(text)
    temporary_file.replace(path)


class LocalFarm:
    """Nodes are named `store-N` and `worker-N`, and reach store nodes only through `network`."""

    def __init__(self, directory: Path, store_count: int, port: int = STORE_PORT) -> None:
        self.directory = directory
        self.network = Network()
        # The `syncsim` of each node that does not run the audited one.
        self.programs: dict[str, Path] = {}
        # Further environment variables of each node.
        self.variables: dict[str, dict[str, str]] = {}
        self._port = port
        self.stores = [f"store-{index + 1}" for index in range(store_count)]
        self.workers = [f"worker-{index + 1}" for index in range(WORKER_COUNT)]
        self._processes: dict[str, NodeProcess] = {}
        self._hosts = {name: get_host(index + 1) for index, name in enumerate(self.stores)}
        self._create_nodes(",".join(f"{host}:{port}" for host in self._hosts.values()))
        for name in self.stores:
            self.get_disk(name).back_up_files()

    def start_node(self, name: str) -> None:
        role = name.split("-")[0]
        program = self.programs.get(name) or get_program_path()
        command = [str(program), role, "--config", str(self._get_config_file(name))]
        if role == "worker":
            command += ["--jobs", str(JOB_COUNT), "--machine-name", name]
            command += ["--history-file", str(self.get_history_file(name))]
        log_file = self.directory / f"{name}.log"
        self._processes[name] = NodeProcess(command, log_file, self.variables.get(name, {}))

    def start_successor(self, name: str) -> None:
        """Starts a second process as store node `name`, with an empty disk and its own port."""
        successor, host = f"{name}-successor", self._hosts[name]
        ignore = shutil.ignore_patterns("data", "backup")
        shutil.copytree(self.directory / name, self.directory / successor, ignore=ignore)
        (self.directory / successor / "data").mkdir()
        self.update_config(successor, {"listen_address": f"{host}:{SUCCESSOR_PORT}"})
        self.start_node(successor)
        self.network.redirections[host, self._port] = (host, SUCCESSOR_PORT)

    def adopt_successor(self, name: str) -> None:
        """Restarts the successor of the killed node `name` in that node's directory."""
        successor = f"{name}-successor"
        self.kill_node(successor)
        self.network.redirections.clear()
        shutil.rmtree(self.directory / name / "data")
        (self.directory / successor / "data").rename(self.directory / name / "data")
        shutil.rmtree(self.directory / successor)
        self.start_node(name)

    def get_process(self, name: str) -> NodeProcess:
        return self._processes[name]

    def kill_node(self, name: str) -> None:
        self.verify_processes()
        self._processes.pop(name).kill_group()

    def stop_node(self, name: str) -> None:
        """Like `farm down`, this uses SIGTERM."""
        self.verify_processes()
        self._processes.pop(name).terminate_process()

    def verify_processes(self) -> None:
        for name, process in self._processes.items():
            if not process.may_exit and (status := process.get_exit_status()) is not None:
                raise AuditError(f"{name} exited by itself with status {status}; see {name}.log")

    def wait_for_recovery(self, client: Client) -> str:
        """Returns the leader, once all other store nodes follow it."""
        deadline = time.monotonic() + PROGRESS_TIMEOUT_SECONDS
        while True:
            self.verify_processes()
            replies = [
                client.call_node(node, "get_node_status", None, timeout=15) for node in client.nodes
            ]
            roles = [answer["role"] if status == "ok" else status for status, answer in replies]
            if roles.count("leader") == 1 and roles.count("follower") == len(roles) - 1:
                return self.stores[roles.index("leader")]
            if time.monotonic() > deadline:
                raise AuditError(f"the store nodes did not recover from faults: roles are {roles}")
            time.sleep(0.1)

    def kill_all_nodes(self) -> None:
        while self._processes:
            self._processes.popitem()[1].kill_group()

    def get_disk(self, name: str) -> Disk:
        return Disk(self.directory / name / ("data" if name in self.stores else "cache"))

    def get_history_file(self, worker: str) -> Path:
        return self.directory / f"{worker}.history.jsonl"

    def append_store_config(self, text: str) -> None:
        """Adds `text` to the configuration of every store node. It applies from the next start."""
        for name in self.stores:
            path = self._get_config_file(name)
            replace_text(path, path.read_text() + text)

    def update_config(self, name: str, settings: dict[str, object]) -> None:
        update_settings(self._get_config_file(name), settings)

    def _create_nodes(self, addresses: str) -> None:
        run_syncsim("farm", "init", self.directory, "--store-address", addresses)
        for name in self.workers:
            shutil.copytree(self.directory / "worker", self.directory / name)
        for name in self.stores + self.workers:
            self._configure_node(name)

    def _get_config_file(self, name: str) -> Path:
        return self.directory / name / f"{name.split('-')[0]}.toml"

    def _configure_node(self, name: str) -> None:
        addresses = [
            self.network.add_proxy(name, store, (host, self._port))
            for store, host in self._hosts.items()
        ]
        settings: dict[str, object] = {"store_addresses": addresses}
        if name in self.stores:
            settings["listen_address"] = f"{self._hosts[name]}:{self._port}"
            settings["max_campaign_count_per_team"] = MAX_CAMPAIGN_COUNT_PER_TEAM
        else:
            settings["listen_address"] = "127.0.0.1:0"
        self.update_config(name, settings)
