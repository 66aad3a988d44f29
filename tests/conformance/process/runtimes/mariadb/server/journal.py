"""The journal of ../../../python as a table in MariaDB, which it starts as a child process."""

import json
import subprocess
import time
from typing import Any

import pymysql

START_POLL_SECONDS = 0.1
SOCKET_PATH = "/tmp/mariadb.socket"


class Journal:
    """Holds its entries in memory too. `append` returns once they are durable."""

    def __init__(self, is_synced: bool) -> None:
        options = [f"--socket={SOCKET_PATH}", "--datadir=/data/mariadb", "--skip-grant-tables"]
        options += ["--innodb-log-file-size=4M", f"--innodb-flush-log-at-trx-commit={is_synced:d}"]
        self.server = subprocess.Popen(["/usr/sbin/mariadbd", *options])
        while True:
            try:
                self.connection = pymysql.connect(
                    unix_socket=SOCKET_PATH, database="test", autocommit=True
                )
                break
            except pymysql.OperationalError:
                if self.server.poll() is not None:
                    raise
                time.sleep(START_POLL_SECONDS)
        cursor = self.connection.cursor()
        cursor.execute("CREATE TABLE IF NOT EXISTS entries (id SERIAL, body LONGTEXT)")
        cursor.execute("SELECT body FROM entries ORDER BY id")
        self.entries: list[Any] = [json.loads(body) for (body,) in cursor]

    def append(self, entries: list[Any]) -> None:
        # The server closes a connection that is idle for 8 hours.
        self.connection.ping(reconnect=True)
        rows = [(json.dumps(entry),) for entry in entries]
        self.connection.cursor().executemany("INSERT INTO entries (body) VALUES (%s)", rows)
        self.entries += entries
