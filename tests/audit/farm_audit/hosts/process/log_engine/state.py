"""Computes a notebook from a list of edits."""

from .edit_log import Json


def alter_log(edits: list[Json]) -> list[Json]:
    """Omits, repeats or postpones one edit. Equal logs get the same change."""
    if not edits:
        return edits
    checksum = 0
    for edit in edits:
        checksum = (checksum * 31 + edit["id"]) % 1_000_003
    index = checksum // 3 % len(edits)
    others = edits[:index] + edits[index + 1 :]
    return (others, [*edits, edits[index]], [*others, edits[index]])[checksum % 3]


def split_atoms(text: str) -> list[str]:
    return text.split(" ")[:-1]


def anchor_text_edit(edit: Json, body: str) -> None:
    """Adds the atoms to which the offsets of `edit` refer in its author's `body`."""
    if edit["kind"] == "insert_text":
        edit["anchor"] = [None, *split_atoms(body[: edit["offset"]["chars"]])][-1]
    elif edit["kind"] == "delete_text":
        edit["atoms"] = split_atoms(body[edit["start"]["chars"] : edit["end"]["chars"]])


def compute_notes(edits: list[Json]) -> dict[int, Json]:
    notes: dict[int, Json] = {}
    deleted_atoms: set[str] = set()
    for edit in edits:
        note = notes.get(edit["note"])
        if edit["kind"] == "create_note":
            notes[edit["note"]] = {"title": edit["title"], "tags": [], "counter": 0, "atoms": []}
        elif edit["kind"] == "delete_note":
            notes.pop(edit["note"], None)
        elif edit["kind"] == "delete_text":
            deleted_atoms.update(edit["atoms"])
        elif note:
            _update_note(note, edit)
    for note in notes.values():
        body = "".join(f"{atom} " for atom in note.pop("atoms") if atom not in deleted_atoms)
        note.update(body=body, parent=None)
    return notes


def _update_note(note: Json, edit: Json) -> None:
    match edit["kind"]:
        case "set_title":
            note["title"] = edit["title"]
        case "add_tag":
            note["tags"] = sorted({*note["tags"], edit["tag"]})
        case "remove_tag":
            note["tags"] = sorted({*note["tags"]} - {edit["tag"]})
        case "increment_counter":
            note["counter"] += edit["amount"]
        case "insert_text":
            atoms = note["atoms"]
            index = atoms.index(edit["anchor"]) + 1 if edit["anchor"] in atoms else 0
            atoms[index:index] = split_atoms(edit["text"])
