"""A backend that commits to SQLite without a pause, and a client that remembers its commits."""

import contextlib
import socket
import sqlite3
import time

PORT = 7001
POWER_LOSS_COUNT = 20
ROW_COUNT = 8


def commit_forever(pragmas: str) -> str:
    """Sends the number of the recovered commit, and then that of each new one."""
    connection = socket.create_server(("", PORT)).accept()[0]
    database = sqlite3.connect("/data/commits.db")
    database.executescript(
        f"{pragmas}; PRAGMA wal_autocheckpoint = 20;"
        "CREATE TABLE IF NOT EXISTS commits (id INTEGER PRIMARY KEY, number, padding)"
    )
    if database.execute("PRAGMA integrity_check").fetchall() != [("ok",)]:
        return "corrupt"
    [(number,)] = database.execute("SELECT coalesce(max(number), 0) FROM commits")
    while True:
        connection.sendall(b"%d\n" % number)
        time.sleep(0.01)
        number += 1
        with database:
            values = (number % ROW_COUNT, number, number * 997 % 9_000)
            database.execute("REPLACE INTO commits VALUES (?, ?, randomblob(?))", values)


def check_commits(_: str) -> str:
    last_number = start_count = 0
    while start_count <= POWER_LOSS_COUNT:
        time.sleep(0.05)
        with contextlib.suppress(OSError), socket.create_connection(("backend", PORT)) as server:
            # Without a keepalive, a reader never learns of a power loss.
            server.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
            for option in (socket.TCP_KEEPIDLE, socket.TCP_KEEPINTVL, socket.TCP_KEEPCNT):
                server.setsockopt(socket.IPPROTO_TCP, option, 1)
            for index, line in enumerate(server.makefile("rb")):
                if int(line) < last_number:
                    return "lost commit"
                last_number = int(line)
                start_count += index == 0
                if start_count > POWER_LOSS_COUNT:
                    break
    return "durable" if last_number > POWER_LOSS_COUNT else "too few commits"
