"""Wrong states that all clients can agree on.

Each function changes the correct final `notebook`, given the `edits` that produced it. It changes
nothing if no edit suits it.
"""

from collections.abc import Callable

from .notebook import Json, Notebook, create_note

Edits = list[tuple[str, Json]]
UNKNOWN_NOTE = "4000000"


def _select_edits(notebook: Notebook, edits: Edits, *kinds: str) -> list[tuple[Json, Json]]:
    """Returns the note and the arguments of each edit of `kinds` whose note is visible."""
    return [
        (notebook[str(arguments["note"])], arguments)
        for kind, arguments in edits
        if kind in kinds and str(arguments["note"]) in notebook
    ]


def drop_note(notebook: Notebook, edits: Edits) -> None:
    for _, arguments in _select_edits(notebook, edits, "create_note")[-1:]:
        del notebook[str(arguments["note"])]


def resurrect_note(notebook: Notebook, edits: Edits) -> None:
    for kind, arguments in edits:
        if kind == "create_note" and str(arguments["note"]) not in notebook:
            notebook[str(arguments["note"])] = create_note(arguments["title"])
            return


def invent_note(notebook: Notebook, edits: Edits) -> None:
    notebook[UNKNOWN_NOTE] = create_note("unknown")


def revert_title(notebook: Notebook, edits: Edits) -> None:
    """Skips the repeated values `open` and `done`, whose loss the model documents as invisible."""
    for note, arguments in reversed(_select_edits(notebook, edits, "create_note", "set_title")):
        if arguments["title"] != note["title"] and arguments["title"] not in ("open", "done"):
            note["title"] = arguments["title"]
            return


def drop_tag(notebook: Notebook, edits: Edits) -> None:
    for note in [note for note in notebook.values() if note["tags"]][-1:]:
        note["tags"].pop()


def resurrect_tag(notebook: Notebook, edits: Edits) -> None:
    for note, arguments in _select_edits(notebook, edits, "remove_tag")[-1:]:
        note["tags"] = sorted({*note["tags"], arguments["tag"]})


def drop_increment(notebook: Notebook, edits: Edits) -> None:
    for note, arguments in _select_edits(notebook, edits, "increment_counter")[:1]:
        note["counter"] -= arguments["amount"]


def repeat_increment(notebook: Notebook, edits: Edits) -> None:
    for note, arguments in _select_edits(notebook, edits, "increment_counter")[-1:]:
        note["counter"] += arguments["amount"]


def _mutate_atoms(mutate: Callable[[list[str]], list[str]]) -> Callable[[Notebook, Edits], None]:
    """`mutate` replaces two adjacent atoms in the middle of the longest body."""

    def mutate_body(notebook: Notebook, edits: Edits) -> None:
        for note in sorted(notebook.values(), key=lambda note: len(note["body"]))[-1:]:
            atoms = note["body"].split(" ")[:-1]
            if len(atoms) >= 2:
                index = len(atoms) // 2 - 1
                atoms[index : index + 2] = mutate(atoms[index : index + 2])
                note["body"] = "".join(f"{atom} " for atom in atoms)

    return mutate_body


MUTATIONS: dict[str, Callable[[Notebook, Edits], None]] = {
    "drop_note": drop_note,
    "resurrect_note": resurrect_note,
    "invent_note": invent_note,
    "revert_title": revert_title,
    "drop_tag": drop_tag,
    "resurrect_tag": resurrect_tag,
    "drop_increment": drop_increment,
    "repeat_increment": repeat_increment,
    "drop_atom": _mutate_atoms(lambda atoms: atoms[:1]),
    "repeat_atom": _mutate_atoms(lambda atoms: [*atoms, atoms[1]]),
    "swap_atoms": _mutate_atoms(lambda atoms: atoms[::-1]),
}
