"""The store and worker processes of a farm on loopback, and their disks."""

import contextlib
import json
import os
import re
import shutil
import signal
import subprocess
from pathlib import Path

from .program import AuditError, get_program_path, run_syncsim
from .proxy import Network

WORKER_COUNT = 3
JOB_COUNT = 2
MAX_CAMPAIGN_COUNT_PER_TEAM = 20
STORE_PORT = 17400


class LocalFarm:
    """Nodes are named `store-N` and `worker-N`, and reach store nodes only through `network`."""

    def __init__(self, directory: Path, store_count: int) -> None:
        self.directory = directory
        self.network = Network()
        self.stores = [f"store-{index + 1}" for index in range(store_count)]
        self.workers = [f"worker-{index + 1}" for index in range(WORKER_COUNT)]
        self._processes: dict[str, subprocess.Popen[bytes]] = {}
        # With addresses derived from the process ID, no other program takes a killed node's port.
        subnet = f"127.{1 + os.getpid() // 256 % 254}.{os.getpid() % 256}"
        self._hosts = {name: f"{subnet}.{index + 1}" for index, name in enumerate(self.stores)}
        addresses = ",".join(f"{host}:{STORE_PORT}" for host in self._hosts.values())
        run_syncsim("farm", "init", directory, "--store-address", addresses)
        for name in self.workers:
            shutil.copytree(directory / "worker", directory / name)
        for name in self.stores + self.workers:
            self._configure_node(name)
        for name in self.stores:
            self.back_up_disk(name)

    def start_node(self, name: str) -> None:
        role = name.split("-")[0]
        command = [str(get_program_path()), role, "--config", str(self._get_config_file(name))]
        if role == "worker":
            history_file = self.directory / f"{name}.history.jsonl"
            command += ["--jobs", str(JOB_COUNT), "--machine-name", name]
            command += ["--history-file", str(history_file)]
        with (self.directory / f"{name}.log").open("ab") as log:
            self._processes[name] = subprocess.Popen(
                command,
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
                env={**os.environ, "NO_COLOR": "1"},
                start_new_session=True,
            )

    def kill_node(self, name: str) -> None:
        self.verify_processes()
        _kill_process_group(self._processes.pop(name))

    def pause_node(self, name: str) -> None:
        """Returns once every thread of the process has stopped."""
        process_id = self._processes[name].pid
        os.kill(process_id, signal.SIGSTOP)
        os.waitid(os.P_PID, process_id, os.WSTOPPED | os.WEXITED | os.WNOWAIT)

    def resume_node(self, name: str) -> None:
        self._processes[name].send_signal(signal.SIGCONT)

    def verify_processes(self) -> None:
        for name, process in self._processes.items():
            if process.poll() is not None:
                raise AuditError(
                    f"{name} exited by itself with status {process.returncode}; see {name}.log"
                )

    def kill_all_nodes(self) -> None:
        while self._processes:
            _kill_process_group(self._processes.popitem()[1])

    def back_up_disk(self, name: str) -> None:
        _replace_directory(self.directory / name / "backup", self.directory / name / "data")

    def roll_back_disk(self, name: str) -> None:
        _replace_directory(self.directory / name / "data", self.directory / name / "backup")

    def wipe_disk(self, name: str) -> None:
        disk = self.directory / name / ("data" if name in self.stores else "cache")
        if disk.exists():
            shutil.rmtree(disk)
        disk.mkdir()

    def _get_config_file(self, name: str) -> Path:
        return self.directory / name / f"{name.split('-')[0]}.toml"

    def _configure_node(self, name: str) -> None:
        addresses = [
            self.network.add_proxy(name, store, (host, STORE_PORT))
            for store, host in self._hosts.items()
        ]
        settings: dict[str, object] = {"store_addresses": addresses}
        if name in self.stores:
            settings["listen_address"] = f"{self._hosts[name]}:{STORE_PORT}"
            settings["max_campaign_count_per_team"] = MAX_CAMPAIGN_COUNT_PER_TEAM
        else:
            settings["listen_address"] = "127.0.0.1:0"
        path = self._get_config_file(name)
        text = path.read_text()
        for key, value in settings.items():
            pattern = rf"(?m)^{key} = (\[[^\]]*\]|.*)"
            text, match_count = re.subn(pattern, f"{key} = {json.dumps(value)}", text)
            if match_count != 1:
                raise AuditError(f"{path} has {match_count} lines for {key}, expected 1")
        path.write_text(text)


def _kill_process_group(process: subprocess.Popen[bytes]) -> None:
    if process.returncode is None:
        with contextlib.suppress(ProcessLookupError):
            os.killpg(process.pid, signal.SIGKILL)
    process.wait()


def _replace_directory(destination: Path, source: Path) -> None:
    if destination.exists():
        shutil.rmtree(destination)
    shutil.copytree(source, destination)
