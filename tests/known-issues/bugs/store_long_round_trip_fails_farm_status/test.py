"""`farm status` reports no leader if a round trip between store nodes takes 2 s, although a longer
`election_timeout` lets campaigns run."""

import asyncio
import contextlib
import re
import socket
import threading
from pathlib import Path

from support.category import Category
from support.commands import run_syncsim
from support.farm import Farm, allocate_port
from support.outcome import check_symptom

CATEGORY = Category.OTHER
# Elections depend on real time.
IS_INTERMITTENT = True


async def forward_data(
    reader: asyncio.StreamReader, writer: asyncio.StreamWriter, delay_seconds: float
) -> None:
    loop = asyncio.get_running_loop()
    with contextlib.suppress(OSError):
        while data := await reader.read(1 << 20):
            loop.call_later(delay_seconds, writer.write, data)
    loop.call_later(delay_seconds, writer.close)


def start_proxy(target_port: int, delay_seconds: float) -> int:
    """Returns the port of a proxy that delays each direction by `delay_seconds`."""
    port = allocate_port()
    listener = socket.create_server(("127.0.0.1", port))

    async def handle_connection(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        with contextlib.suppress(OSError), contextlib.closing(writer):
            target_reader, target_writer = await asyncio.open_connection("127.0.0.1", target_port)
            await asyncio.gather(
                forward_data(reader, target_writer, delay_seconds),
                forward_data(target_reader, writer, delay_seconds),
            )

    async def serve_connections() -> None:
        await (await asyncio.start_server(handle_connection, sock=listener)).serve_forever()

    threading.Thread(target=asyncio.run, args=[serve_connections()], daemon=True).start()
    return port


def test_behavior(is_control: bool) -> None:
    farm = Farm(3)
    ports = re.findall(r'127\.0\.0\.1:(\d+)"', farm.get_client_config().read_text())
    proxy_ports = {port: start_proxy(int(port), 0.05 if is_control else 1) for port in ports}
    for node_id, own_port in enumerate(ports, start=1):
        path = Path(f"farm/store-{node_id}/store.toml")
        path.write_text(f'election_timeout = "4s"\n{path.read_text()}')
        for port in proxy_ports.keys() - {own_port}:
            path.write_text(path.read_text().replace(f':{port}"', f':{proxy_ports[port]}"'))
        farm.start_process(path.parent.name, "store --config", path)
    run_syncsim("farm status --wait 10m", farm.get_client_config())
    result = run_syncsim("farm status", farm.get_client_config(), expected=(0, 1, 4))
    check_symptom(f"`farm status` exits with {result.status}", result.status != 0)
