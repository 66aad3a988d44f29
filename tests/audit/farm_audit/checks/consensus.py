"""Checks that replies come from one log, with a majority behind it."""

import bisect
from collections.abc import Iterator

from ..history import History
from .timeline import Timeline

# Any node answers these from its own state.
LOCAL_METHODS = ("get_node_status", "get_build_chunk")


def list_confirmations(history: History) -> Iterator[tuple[int, int, list[int], int | None, str]]:
    """Yields the start, end, log ID, node and sender of each reply timed by the audit's clock."""
    for call in history.calls:
        if call.log_id or (call.status == "ok" and call.method not in LOCAL_METHODS):
            sender = f"{call.method} of {call.team}"
            yield call.start, call.end, call.log_id or [0, 0], call.node, sender
    for exchange in (history.exchanges or []) if history.is_local else []:
        if exchange.end is not None:
            sender = f"exchange of worker {exchange.worker}"
            yield exchange.start, exchange.end, exchange.log_id or [0, 0], None, sender


def build_log_timeline(history: History) -> Timeline:
    return Timeline((end, log_id[1]) for _, end, log_id, _, _ in list_confirmations(history))


def check_log_order(history: History) -> Iterator[str]:
    timeline = build_log_timeline(history)
    terms: dict[int, int] = {}
    for start, _, (term, index), _, sender in list_confirmations(history):
        if index < (earlier_index := timeline.get_maximum_before(start)):
            yield f"{sender} ({start}) got log index {index} after a reply with {earlier_index}"
        if terms.setdefault(index, term) != term:
            yield f"log index {index} was committed in terms {terms[index]} and {term}"


def check_majority(history: History) -> Iterator[str]:
    starts = [fault.start for fault in history.faults]
    for start, end, _, node, sender in list_confirmations(history):
        if index := bisect.bisect_left(starts, start):
            fault = history.faults[index - 1]
            if end < fault.end and (fault.is_total_outage or node in fault.minority_nodes):
                yield f"{sender} ({start}) was answered by node {node} during {fault}"
