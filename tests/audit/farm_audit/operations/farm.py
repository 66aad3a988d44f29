"""A farm whose operator, nodes and teams each have their own directory, as on separate machines."""

import itertools
import re
import shutil
import subprocess
from pathlib import Path

from ..local_farm import STORE_PORT, LocalFarm, get_host, replace_text, update_settings
from ..program import AuditError, run_syncsim

AUTHORITY_FILE = "ca.pem"


class OperatedFarm(LocalFarm):
    """The nodes use the configuration that the commands write, so no proxy can partition them.

    A command changes only `operator_directory`. `clients/TEAM` is a team's copy for the commands,
    and `json-clients/TEAM` its copy for the audit's client, which like `curl` has no registry.
    """

    def __init__(
        self,
        directory: Path,
        operator_directory: Path,
        store_count: int,
        program: Path | None = None,
        port: int = STORE_PORT,
    ) -> None:
        self.operator_directory = operator_directory
        self.operator_program = program
        self._host_numbers = itertools.cycle(range(10, 250))
        self._copy_numbers = itertools.count(1)
        super().__init__(directory, store_count, port)
        if program:
            self.programs = dict.fromkeys(self.stores + self.workers, program)

    def run_operation(self, command: str, *arguments: object) -> subprocess.CompletedProcess[str]:
        """Runs a `syncsim farm` command of the operator, which must succeed."""
        arguments = ("farm", command, self.operator_directory, *arguments)
        return run_syncsim(*arguments, program=self.operator_program)

    def change_registry(self, command: str, *arguments: object) -> list[int]:
        """Returns the store nodes that enforce the change, according to the command."""
        output = self.run_operation(command, *arguments).stdout
        if not (match := re.search(r"in force on store nodes: (.*)", output)):
            raise AuditError(f"farm {command} lists no store nodes: {output}")
        return [int(node) for node in match[1].split(",")]

    def wait_for_catch_up(self) -> None:
        run_syncsim("farm", "status", self.operator_directory, "--wait", "10m")

    def add_team(self, team: str) -> None:
        self.run_operation("add-team", team)
        source = self.operator_directory / "clients" / team
        for parent in ("clients", "json-clients"):
            shutil.copytree(source, self.directory / parent / team)

    def get_client_config(self, team: str) -> Path:
        return self.directory / "clients" / team / "client.toml"

    def get_json_config(self, team: str) -> Path:
        return self.directory / "json-clients" / team / "client.toml"

    def copy_directory(self, source: Path) -> Path:
        """Returns a copy with a unique name, and without a node's data."""
        copy = self.directory / "copies" / f"{source.name}-{next(self._copy_numbers)}"
        shutil.copytree(source, copy, ignore=shutil.ignore_patterns("data", "backup", "cache"))
        return copy

    def install_node(self, name: str) -> None:
        """Gives the stopped node `name` the operator's files for it."""
        source = self.operator_directory / (name if name in self.stores else "worker")
        shutil.copytree(source, self.directory / name, dirs_exist_ok=True)

    def retire_machine(self, name: str) -> str:
        """Frees `name` for a replacement, and returns the new name of the old machine."""
        old_name = f"{name}-retired-{next(self._copy_numbers)}"
        # A running process keeps its paths, so the directory stays and only the link moves.
        (self.directory / name).rename(self.directory / old_name)
        if name in self._processes:
            self._processes[old_name] = self._processes.pop(name)
        self._create_machine(name)
        return old_name

    def assign_address(self, name: str, is_new: bool) -> str:
        if is_new:
            self._hosts[name] = get_host(next(self._host_numbers))
        return f"{self._hosts[name]}:{self._port}"

    def list_addresses(self) -> list[str]:
        return [f"{host}:{self._port}" for host in self._hosts.values()]

    def has_current_address(self, team: str) -> bool:
        """Returns whether the configuration or the registry of `team` names a current node."""
        config_file = self.get_client_config(team)
        paths = (config_file, *config_file.parent.glob("registry.json"))
        text = "".join(path.read_text() for path in paths)
        return any(address in text for address in self.list_addresses())

    def update_json_addresses(self) -> None:
        for path in self.directory.glob("json-clients/*/client.toml"):
            update_settings(path, {"store_addresses": self.list_addresses()})

    def update_json_authorities(self) -> None:
        """Keeps the earlier authorities too, for a node that has yet to hear of the rotation."""
        certificate = (self.operator_directory / "authority" / AUTHORITY_FILE).read_text()
        for path in self.directory.glob(f"json-clients/*/{AUTHORITY_FILE}"):
            replace_text(path, certificate + path.read_text())

    def _get_config_file(self, name: str) -> Path:
        return super()._get_config_file(name).resolve()

    def _create_machine(self, name: str) -> None:
        machine = self.directory / "machines" / str(next(self._copy_numbers)) / name
        machine.mkdir(parents=True)
        (self.directory / name).symlink_to(machine)

    def _create_nodes(self, addresses: str) -> None:
        self.run_operation("init", "--store-address", addresses)
        for name in self.stores + self.workers:
            self._create_machine(name)
            self.install_node(name)
