"""Judges the final state of concurrent edits by the default policy of the model.

docs/reference/model-rules.md has its rules.

The rules leave some freedom in what an author certainly knew, so the model has two bounds. The
lenient one uses only the note that an author read for an edit, and its process's earlier edits: a
state that it forbids must not pass. The strict one uses every edit that the author's replica had:
a state that it allows must not fail. Moves and the optional edit kinds are not modeled.
"""

from collections import Counter
from collections.abc import Iterator
from dataclasses import dataclass, field

from .engine.notebook import Notebook, apply_edit
from .history import Json
from .hosts.process.log_engine.state import split_atoms


@dataclass
class Edit:
    """`process` is the client and the number of its start. `note` is what the author read."""

    id: int
    process: tuple[int, int]
    kind: str
    arguments: Json
    is_required: bool = True
    note: Json = None
    known_ids: list[int] = field(default_factory=list)


def list_violations(edits: list[Edit], state: Notebook, is_strict: bool) -> Iterator[str]:
    for note_id in sorted({*state, *(str(edit.arguments["note"]) for edit in edits)}):
        note_edits = [edit for edit in edits if str(edit.arguments["note"]) == note_id]
        for violation in _check_note(note_edits, note_id, state.get(note_id), is_strict):
            yield f"note {note_id}: {violation}"


def count_concurrent_pairs(edits: list[Edit]) -> int:
    """Counts the pairs of edits of one note and kind whose later author lacked the earlier edit."""
    return sum(
        (earlier.arguments["note"], earlier.kind) == (later.arguments["note"], later.kind)
        and earlier.id not in later.known_ids
        for index, later in enumerate(edits)
        for earlier in edits[:index]
    )


def _select_edits(edits: list[Edit], *kinds: str) -> list[Edit]:
    return [edit for edit in edits if edit.kind in kinds]


def _check_note(edits: list[Edit], note_id: str, note: Json, is_strict: bool) -> Iterator[str]:
    def list_writes(kind: str, key: str) -> list[tuple[str, bool]]:
        return [(str(edit.arguments[key]), edit.is_required) for edit in _select_edits(edits, kind)]

    creations, deletions = list_writes("create_note", "note"), list_writes("delete_note", "note")
    yield from _check_set("note", [note_id] if note else [], creations, deletions)
    if note:
        additions, removals = list_writes("add_tag", "tag"), list_writes("remove_tag", "tag")
        yield from _check_set("tag", note["tags"], additions, removals)
        yield from _check_title(_select_edits(edits, "create_note", "set_title"), note, is_strict)
        yield from _check_counter(_select_edits(edits, "increment_counter"), note["counter"])
        yield from _check_text(edits, split_atoms(note["body"]), is_strict)


def _check_set(
    noun: str,
    values: list[str],
    additions: list[tuple[str, bool]],
    removals: list[tuple[str, bool]],
) -> Iterator[str]:
    """Each addition and removal is a value, and whether the edit is required."""
    for value, count in Counter(values).items():
        if value not in dict(additions):
            yield f"no edit wrote the {noun} {value}"
        elif (value, True) in removals:
            yield f"the {noun} {value} outlives a required deletion"
        elif count > 1:
            yield f"the {noun} {value} is repeated"
    for value, is_required in additions:
        if is_required and value not in values and value not in dict(removals):
            yield f"the required {noun} {value} is missing"


def _check_title(writes: list[Edit], note: Json, is_strict: bool) -> Iterator[str]:
    predecessors: dict[int, set[int]] = {}
    superseded_ids: set[int] = set()
    for index, write in enumerate(writes):
        read_title = write.note and write.note["title"]
        known = [other for other in writes[:index] if other.id in write.known_ids]
        if not is_strict:
            sources = [other for other in writes[:index] if other.arguments["title"] == read_title]
            known = [other for other in writes[:index] if other.process == write.process]
            known += sources if len(sources) == 1 else []
        predecessors[write.id] = {id for it in known for id in (it.id, *predecessors[it.id])}
        if write.is_required and (is_strict or write.arguments["title"] != read_title):
            superseded_ids |= predecessors[write.id]
    source_ids = {write.id for write in writes if write.arguments["title"] == note["title"]}
    if not source_ids - superseded_ids:
        yield f"no write of the title {note['title']} can be the last"


def _check_counter(increments: list[Edit], counter: int) -> Iterator[str]:
    """Each amount is another power of 4, so it has a base-4 digit of `counter` to itself."""
    remainder = counter
    for edit in increments:
        count = counter // edit.arguments["amount"] % 4
        remainder -= count * edit.arguments["amount"]
        if not int(edit.is_required) <= count <= 1:
            yield f"the increment of edit {edit.id} is applied {count} times"
    if remainder:
        yield f"no edit added {remainder} to the counter"


def _check_text(edits: list[Edit], atoms: list[str], is_strict: bool) -> Iterator[str]:
    additions: list[tuple[str, bool]] = []
    for edit in _select_edits(edits, "insert_text"):
        inserted = split_atoms(edit.arguments["text"])
        expected_order = _get_resulting_atoms(edit)
        is_anchored = True
        if not is_strict:
            start = expected_order.index(inserted[0])
            expected_order = expected_order[max(start - 1, 0) : start + len(inserted) + 1]
            # Text next to text that may be lost may be lost too, or be anywhere.
            is_anchored = not any((atom, False) in additions for atom in expected_order)
        additions += [(atom, edit.is_required and is_anchored) for atom in inserted]
        indexes = [atoms.index(atom) for atom in expected_order if atom in atoms]
        if is_anchored and indexes != sorted(indexes):
            yield f"the text is not in the order that the author of edit {edit.id} saw"
    removals = [
        (atom, edit.is_required)
        for edit in _select_edits(edits, "delete_text")
        for atom in sorted({*split_atoms(edit.note["body"])} - {*_get_resulting_atoms(edit)})
    ]
    yield from _check_set("atom", atoms, additions, removals)


def _get_resulting_atoms(edit: Edit) -> list[str]:
    note = dict(edit.note)
    apply_edit({str(edit.arguments["note"]): note}, edit.kind, edit.arguments)
    return split_atoms(note["body"])
