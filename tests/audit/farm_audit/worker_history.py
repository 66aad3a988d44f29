"""Reads the files of `syncsim worker --history-file`."""

import json
import re
from collections.abc import Iterable, Iterator
from pathlib import Path

from .history import Exchange, Json, Result, parse_log_id

# The keys that only a line's top-level object has. Any of them may come first.
LINE_START = re.compile(r'\{"(?:version|event|batches)"')


def read_exchanges(paths: Iterable[Path], offset: int = 0) -> list[Exchange]:
    exchanges: dict[tuple[str, int], Exchange] = {}
    for line in _read_complete_lines(paths, offset):
        key = (line["worker"], line["sequence"])
        if line["event"] == "sent":
            results = _list_results(line)
            exchanges[key] = Exchange(key[0], line["unix_micros"], None, None, results)
        elif line["event"] == "confirmed" and key in exchanges:
            exchanges[key].end = line["unix_micros"]
            exchanges[key].log_id = parse_log_id(line["log_id"])
    return list(exchanges.values())


def count_unconfirmed_results(path: Path, offset: int) -> int:
    """Counts the results that were sent after the byte `offset` of `path`, and never confirmed."""
    sent: set[Result] = set()
    confirmed: set[Result] = set()
    for exchange in read_exchanges([path] if path.exists() else [], offset):
        (confirmed if exchange.end else sent).update(exchange.results)
    return len(sent - confirmed)


def read_confirmed_batches(paths: Iterable[Path], campaigns: set[int]) -> Iterator[Json]:
    sent_batches: dict[tuple[str, int], list[Json]] = {}
    for line in _read_complete_lines(paths):
        key = (line["worker"], line["sequence"])
        if line["event"] == "sent":
            sent_batches[key] = [item for item in line["batches"] if item["campaign"] in campaigns]
        elif line["event"] == "confirmed":
            yield from sent_batches.pop(key, [])


def _list_results(line: Json) -> list[Result]:
    return [
        Result(
            batch["campaign"],
            int(result["seed"]),
            result["execution_id"],
            _format_outcome(result["outcome"]),
            result["trace_hash"],
        )
        for batch in line["batches"]
        for result in batch["results"]
    ]


def _format_outcome(outcome: Json) -> str:
    if outcome == "pass":
        return "pass"
    name, content = next(iter(outcome.items()))
    return f"{name}:{content['oracle' if name == 'fail' else 'reason']}"


def _read_complete_lines(paths: Iterable[Path], offset: int = 0) -> Iterator[Json]:
    """Skips a line that a killed worker left torn, but not a line that was appended to it."""
    for path in paths:
        with path.open(errors="replace") as file:
            file.seek(offset)
            for line in file:
                try:
                    yield json.loads(line)
                except json.JSONDecodeError:
                    yield from _parse_suffix(line)


def _parse_suffix(line: str) -> Iterator[Json]:
    for match in LINE_START.finditer(line):
        try:
            yield json.loads(line[match.start() :])
            return
        except json.JSONDecodeError:
            continue
