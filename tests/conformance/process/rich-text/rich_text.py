"""Rich text whose edits are applied in the server's order. A client replays its pending ones last.

A mark takes the words between its ends at that time, and new text takes the marks of the word
before it at that time. An undo is the inverse edit. Each word is unique, so it is its own ID.
"""

import re
import sys
from dataclasses import dataclass, field
from typing import Any

Change = dict[str, Any]


@dataclass
class Word:
    text: str
    marks: dict[str, str] = field(default_factory=dict)
    is_visible: bool = True

    def write_mark(self, name: str, value: str | None) -> None:
        self.marks.pop(name, None)
        if value is not None:
            self.marks[name] = value


# By edit. Like an editor's undo history, it is lost in a restart.
inverses: dict[int, Change] = {}


def split_words(text: str) -> list[str]:
    return re.findall(r"[^ ]* ", text)


def apply_operation(words: list[Word], operation: Change) -> None:
    indexes = {word.text: index for index, word in enumerate(words)}
    if any(text not in indexes for text in operation["words"]):
        return
    targets = [indexes[text] for text in operation["words"]]
    if "inserted" in operation:
        index = targets[0] + 1 if targets else 0
        marks = words[index - 1].marks if targets else {}
        words[index:index] = [Word(text, dict(marks)) for text in operation["inserted"]]
    elif "is_visible" in operation:
        for index in targets:
            words[index].is_visible = operation["is_visible"]
    elif "old_values" in operation:
        for index, value in zip(targets, operation["old_values"], strict=True):
            words[index].write_mark(operation["name"], value)
    else:
        for word in words[targets[0] : targets[-1] + 1]:
            word.write_mark(operation["name"], operation["value"])


def read_items(changes: list[Change]) -> dict[int, Any]:
    notes: dict[int, list[Word]] = {}
    for change in changes:
        note = change["arguments"]["item"]
        if change["kind"] == "create":
            notes[note] = []
        elif change["kind"] == "delete":
            notes.pop(note, None)
        elif note in notes:
            apply_operation(notes[note], change["operation"])
    bodies = {
        note: [{"text": word.text, "marks": word.marks} for word in words if word.is_visible]
        for note, words in notes.items()
    }
    return {note: {"collection": "note", "fields": {"body": body}} for note, body in bodies.items()}


def create_operation(request: Change, items: dict[int, Any]) -> Change | None:
    """Names the words of an edit, whose offsets apply only to the `items` that its author read."""
    kind, arguments = request["kind"], request["arguments"]
    if kind in ("create", "delete"):
        return None
    if kind == "undo":
        return inverses.pop(arguments["undone_edit"])
    spans = items[arguments["item"]]["fields"]["body"]
    text = "".join(span["text"] for span in spans)
    if kind == "insert_text":
        inserted = split_words(arguments["text"])
        inverses[request["edit"]] = {"words": inserted, "is_visible": False}
        left_words = split_words(text[: arguments["offset"]["chars"]])[-1:]
        return {"words": left_words, "inserted": inserted}
    start, end = (text.count(" ", 0, arguments[key]["chars"]) for key in ("start", "end"))
    words = [span["text"] for span in spans[start:end]]
    if kind == "delete_text":
        inverses[request["edit"]] = {"words": words, "is_visible": True}
        return {"words": words, "is_visible": False}
    name, value = arguments["name"], arguments["value"]
    old_values = [span["marks"].get(name) for span in spans[start:end]]
    if sys.argv[2] == "undo_keeps_mark":
        old_values = [value] * len(words)
    inverses[request["edit"]] = {"words": words, "name": name, "old_values": old_values}
    return {"words": words, "name": name, "value": value}
