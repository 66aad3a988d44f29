"""An asyncio server that puts all changes in one order, and streams them as lines of JSON."""

import asyncio
import contextlib
import json
import sys

from journal import Journal

journal = Journal(is_synced=sys.argv[1] != "no_sync")
known_edits = {change["edit"] for change in journal.entries}
appended = asyncio.Condition()


async def send_changes(writer: asyncio.StreamWriter, cursor: int) -> None:
    while True:
        while cursor < len(journal.entries):
            writer.write(json.dumps(journal.entries[cursor]).encode() + b"\n")
            cursor += 1
        async with appended:
            await appended.wait()


async def serve_client(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
    with contextlib.closing(writer), contextlib.suppress(OSError, asyncio.IncompleteReadError):
        sender = asyncio.create_task(send_changes(writer, int(await reader.readuntil())))
        try:
            while True:
                change = json.loads(await asyncio.wait_for(reader.readuntil(), 3600))
                if change["edit"] not in known_edits:
                    known_edits.add(change["edit"])
                    journal.append([change])
                    async with appended:
                        appended.notify_all()
        finally:
            sender.cancel()


async def main() -> None:
    server = await asyncio.start_server(serve_client, port=7000, limit=1 << 24)
    await server.serve_forever()


asyncio.run(main())
