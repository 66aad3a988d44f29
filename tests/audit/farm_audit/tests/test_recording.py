"""Tests the proxy's one-way blocking, the reader of worker history files and two probes."""

import json
import random
import socket
import tempfile
import unittest
from pathlib import Path

from ..disk import Disk
from ..engine.confinement import list_permitted_operations
from ..history import Exchange, Result
from ..proxy import Network
from ..worker_history import read_confirmed_batches, read_exchanges


class RecordingTest(unittest.TestCase):
    def test_blocked_link_holds_one_direction_until_healed(self) -> None:
        network = Network()
        network.set_blocked_links([("source", "destination")])
        with socket.create_server(("127.0.0.1", 0)) as listener:
            host, port = network.add_proxy("source", "destination", listener.getsockname()).split(
                ":"
            )
            with (
                socket.create_connection((host, int(port))) as client,
                listener.accept()[0] as server,
            ):
                client.sendall(b"a")
                server.sendall(b"b")
                self.assertEqual(client.recv(1), b"b")
                server.settimeout(0.1)
                self.assertRaises(TimeoutError, server.recv, 1)
                network.set_blocked_links([])
                server.settimeout(None)
                self.assertEqual(server.recv(1), b"a")

    def test_unconfined_process_can_do_what_confinement_denies(self) -> None:
        with tempfile.NamedTemporaryFile() as file:
            self.assertEqual(len(list_permitted_operations(file.name)), 4)

    def test_damage_changes_an_extracted_build_and_follows_no_link(self) -> None:
        with tempfile.TemporaryDirectory() as directory:
            outside_file = Path(directory, "outside")
            file, link = (Path(directory, "extracted", name, name) for name in ("file", "link"))
            for seed in range(8):
                for path in (outside_file, file, link):
                    path.parent.mkdir(parents=True, exist_ok=True)
                    path.write_bytes(b"content")
                link.unlink()
                link.symlink_to(outside_file)
                Disk(Path(directory)).damage_extracted_builds(random.Random(seed))
                self.assertNotEqual(file.exists() and file.read_bytes(), b"content")
                self.assertEqual(outside_file.read_bytes(), b"content")

    def test_line_appended_to_torn_line_is_read(self) -> None:
        header = {"version": 1, "worker": "w", "sequence": 3}
        batch = {
            "campaign": 4,
            "results": [
                {
                    "seed": "5",
                    "execution_id": "e",
                    "outcome": {"fail": {"oracle": "model"}},
                    "trace_hash": "aa",
                }
            ],
        }
        sent = json.dumps(
            header | {"event": "sent", "unix_micros": 1, "batches": [batch]}, sort_keys=True
        )
        log_id = {"term": 6, "index": 7}
        confirmed = json.dumps(header | {"event": "confirmed", "unix_micros": 2, "log_id": log_id})
        with tempfile.TemporaryDirectory() as directory:
            path = Path(directory, "history.jsonl")
            path.write_text(f"{sent[:30]}{sent}\n{confirmed}\n{sent[:30]}")
            self.assertEqual(
                read_exchanges([path]),
                [Exchange("w", 1, 2, [6, 7], [Result(4, 5, "e", "fail:model", "aa")])],
            )
            self.assertEqual(list(read_confirmed_batches([path], {4})), [batch])
            self.assertEqual(list(read_confirmed_batches([path], {5})), [])
