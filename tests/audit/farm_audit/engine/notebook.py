"""The notebook model of docs/reference/oracles.md, for edits that are applied one after another."""

from typing import Any

Json = Any
# Maps the decimal ID of each visible note to the note.
Notebook = dict[str, Json]


def create_note(title: str) -> Json:
    return {"title": title, "tags": [], "counter": 0, "parent": None, "body": ""}


def apply_edit(notebook: Notebook, kind: str, arguments: Json) -> None:
    note_id = str(arguments["note"])
    if kind == "create_note":
        notebook[note_id] = create_note(arguments["title"])
        return
    note = notebook[note_id]
    body = note["body"]
    match kind:
        case "delete_note":
            del notebook[note_id]
        case "set_title":
            note["title"] = arguments["title"]
        case "add_tag":
            note["tags"] = sorted({*note["tags"], arguments["tag"]})
        case "remove_tag":
            note["tags"] = sorted({*note["tags"]} - {arguments["tag"]})
        case "increment_counter":
            note["counter"] += arguments["amount"]
        case "move_note":
            note["parent"] = arguments["parent"]
        case "insert_text":
            offset = arguments["offset"]["chars"]
            note["body"] = body[:offset] + arguments["text"] + body[offset:]
        case "delete_text":
            note["body"] = body[: arguments["start"]["chars"]] + body[arguments["end"]["chars"] :]
        case _:
            raise ValueError(f"unknown edit kind {kind!r}")
