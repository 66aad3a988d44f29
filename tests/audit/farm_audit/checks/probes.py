"""Checks that each probe had one of its documented outcomes."""

from collections.abc import Iterator

from ..history import History
from ..workloads import RELEASED_PREFIX


def _check_topic(history: History, topic: str, is_required: bool) -> Iterator[str]:
    probes = [probe for probe in history.probes if probe.topic == topic]
    if is_required and not probes:
        yield f"the run has no probe of the topic {topic!r}"
    for probe in probes:
        if probe.actual not in probe.expected:
            yield f"{probe.description}: {probe.actual}, expected {probe.expected}; {probe.details}"


def check_roles(history: History) -> Iterator[str]:
    return _check_topic(history, "roles", is_required=True)


def check_limits(history: History) -> Iterator[str]:
    return _check_topic(history, "limits", is_required=True)


def check_commands(history: History) -> Iterator[str]:
    return _check_topic(history, "commands", is_required=True)


def check_tasks(history: History) -> Iterator[str]:
    return _check_topic(history, "tasks", is_required=True)


def check_builds(history: History) -> Iterator[str]:
    return _check_topic(history, "builds", is_required=False)


def check_scheduling(history: History) -> Iterator[str]:
    return _check_topic(history, "scheduling", is_required=False)


def check_resends(history: History) -> Iterator[str]:
    return _check_topic(history, "resends", is_required=history.is_local)


def check_drains(history: History) -> Iterator[str]:
    return _check_topic(history, "drains", is_required=history.is_local)


def check_certificates(history: History) -> Iterator[str]:
    return _check_topic(history, "certificates", is_required=True)


def check_replacements(history: History) -> Iterator[str]:
    return _check_topic(history, "replacements", is_required=True)


def check_lost_campaigns(history: History) -> Iterator[str]:
    return _check_topic(history, "lost campaigns", is_required=True)


def check_discards(history: History) -> Iterator[str]:
    return _check_topic(history, "discards", is_required=True)


def _is_upgraded(history: History) -> bool:
    return any(name.startswith(RELEASED_PREFIX) for name in history.baseline)


def check_upgrade(history: History) -> Iterator[str]:
    return _check_topic(history, "upgrade", is_required=_is_upgraded(history))


def check_hardware(history: History) -> Iterator[str]:
    return _check_topic(history, "hardware", is_required=not _is_upgraded(history))


def check_stops(history: History) -> Iterator[str]:
    return _check_topic(history, "stops", is_required=False)


def check_shared_builds(history: History) -> Iterator[str]:
    return _check_topic(history, "shared builds", is_required=not _is_upgraded(history))
