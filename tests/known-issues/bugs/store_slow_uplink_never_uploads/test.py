"""A client with a 5 Mbit/s uplink can never upload a build that has several large files."""

from support.commands import INCOMPLETE_STATUS
from support.engines import create_large_project
from support.farm import start_farm
from support.outcome import TimingError, check_symptom
from support.proxy import Link, add_proxy

IS_INTERMITTENT = True


def test_behavior(is_control: bool) -> None:
    farm = start_farm()
    link = Link(bytes_per_second=625_000)
    add_proxy(farm.get_client_config(), farm.ports[1], link, Link())
    # The control has the same size and link, but only one large blob.
    create_large_project(1 if is_control else 8, 24 << 20)
    result = farm.run_command(
        "campaign submit --engine engine --scenario quick --seed-count 1",
        expected=(0, INCOMPLETE_STATUS),
    )
    if result.status != 0 and link.total_bytes < 4 << 20:
        raise TimingError(f"the client has sent only {link.total_bytes} bytes")
    check_symptom(
        f"`campaign submit` exits with {result.status} after {link.total_bytes >> 20} MiB",
        result.status != 0,
    )
