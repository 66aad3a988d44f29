"""Any certificate of a farm reads every team's name and queue from the metrics."""

import http.client
import socket
import ssl
import time

from support.farm import start_farm
from support.outcome import check_symptom

IS_INTERMITTENT = True


def test_behavior(is_control: bool) -> None:
    farm = start_farm()
    farm.submit_campaign(
        "--scenario quick --seed-count 1", team="notes" if is_control else "search"
    )
    directory = farm.get_client_config("notes").parent
    context = ssl.create_default_context(cafile=directory / "ca.pem")
    context.load_cert_chain(directory / "certificate.pem", directory / "private.key")
    connection = http.client.HTTPSConnection("node-1.store.syncsim.invalid")
    connection.sock = context.wrap_socket(
        socket.create_connection(("127.0.0.1", farm.ports[1])), server_hostname=connection.host
    )
    time.sleep(3)
    connection.request("GET", "/metrics")
    response = connection.getresponse()
    lines = [line for line in response.read().decode().splitlines() if '"search"' in line]
    check_symptom(f"team notes gets HTTP status {response.status}, with {lines}", bool(lines))
