"""The server: gives each change a sequence number, and hands out the changes after a cursor.

It stands for your backend, and knows nothing of syncsim.
"""

import json
import sqlite3
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from typing import Any

# How long a pull waits for a change.
POLL_SECONDS = 240
IDLE_CONNECTION_SECONDS = 300


class ChangeLog:
    def __init__(self, path: str) -> None:
        self.database = sqlite3.connect(path, check_same_thread=False)
        self.commits = threading.Condition()
        self.database.execute("PRAGMA synchronous = full")
        self.database.execute("PRAGMA journal_mode = wal")
        # A crash may have left the last commit visible but unsynced. A checkpoint makes it durable.
        self.database.execute("PRAGMA wal_checkpoint(full)")
        self.database.execute(
            "CREATE TABLE IF NOT EXISTS changes"
            " (sequence INTEGER PRIMARY KEY, id INTEGER UNIQUE, notebook INTEGER, body TEXT)"
        )

    def add_changes(self, changes: list[dict[str, Any]]) -> None:
        """Returns once `changes` are durable. A repeated change is ignored."""
        with self.commits:
            with self.database:
                self.database.executemany(
                    "INSERT OR IGNORE INTO changes VALUES (NULL, :id, :notebook, :body)", changes
                )
            self.commits.notify_all()

    def wait_for_changes(self, notebooks: list[int], cursor: int) -> list[dict[str, Any]]:
        with self.commits:
            return self.commits.wait_for(lambda: self.list_changes(notebooks, cursor), POLL_SECONDS)

    def list_changes(self, notebooks: list[int], cursor: int) -> list[dict[str, Any]]:
        rows = self.database.execute(
            "SELECT * FROM changes WHERE sequence > ? ORDER BY sequence", [cursor]
        )
        return [
            {"sequence": sequence, "id": change_id, "notebook": notebook, "body": body}
            for sequence, change_id, notebook, body in rows
            if notebook in notebooks
        ]


change_log = ChangeLog("/data/server.db")


class RequestHandler(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    timeout = IDLE_CONNECTION_SECONDS

    def do_POST(self) -> None:
        try:
            request = json.loads(self.rfile.read(int(self.headers.get("Content-Length", 0))))
        except ValueError:
            self.send_error(400, "the body is incomplete, or is not JSON")
            return
        if self.path == "/push":
            change_log.add_changes(request)
            self.send_json([])
        elif self.path == "/pull":
            self.send_json(change_log.wait_for_changes(request["notebooks"], request["cursor"]))
        else:
            self.send_error(404)

    def send_json(self, value: object) -> None:
        body = json.dumps(value).encode()
        self.send_response_only(200)
        self.send_header("Content-Type", "application/json")
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)

    def handle(self) -> None:
        try:
            super().handle()
        except OSError as error:
            print(f"a connection failed: {error}")


# The interval only serves `shutdown`, which nothing calls.
ThreadingHTTPServer(("0.0.0.0", 8080), RequestHandler).serve_forever(poll_interval=86_400)
