"""Every holder of a certificate gets the names of all teams in the registry."""

from support.farm import Farm
from support.outcome import check_symptom


def test_behavior(is_control: bool) -> None:
    directory = Farm().get_client_config().parent
    name = b"unregistered" if is_control else b"search"
    file_names = [path.name for path in directory.iterdir() if name in path.read_bytes()]
    check_symptom(f"the files {file_names} of team notes contain {name!r}", bool(file_names))
