"""A list of JSON values in SQLite, which the server and the client both keep."""

import json
import sqlite3
from typing import Any


class Journal:
    """Holds its entries in memory too. `append` returns once they are durable."""

    def __init__(self, is_synced: bool = True) -> None:
        self.database = sqlite3.connect("journal.db", check_same_thread=False)
        self.database.execute(f"PRAGMA synchronous = {'extra' if is_synced else 'off'}")
        self.database.execute("CREATE TABLE IF NOT EXISTS entries (body TEXT)")
        rows = self.database.execute("SELECT body FROM entries ORDER BY rowid")
        self.entries: list[Any] = [json.loads(body) for (body,) in rows]
        # A crash may have left the last commit unsynced. A new one syncs it too.
        self.database.execute("PRAGMA user_version = 1")

    def append(self, entries: list[Any]) -> None:
        with self.database:
            rows = [(json.dumps(entry),) for entry in entries]
            self.database.executemany("INSERT INTO entries VALUES (?)", rows)
        self.entries += entries
