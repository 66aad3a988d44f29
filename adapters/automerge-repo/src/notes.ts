/** The notebook model on an Automerge document, whose root maps each note's ID to the note. */

import { Counter, ImmutableString, splice } from "@automerge/automerge";
import { type Note, type NoteEdit, resolveParent } from "syncsim";

interface StoredNote {
  title: ImmutableString;
  tags: Record<string, true>;
  counter: Counter;
  parent: number | null;
  body: string;
}

export type Notebook = Partial<Record<string, StoredNote>>;

/** `notebook` is the argument of a `change` callback. */
export function applyEdit(notebook: Notebook, edit: NoteEdit): unknown {
  const key = String(edit.note);
  const note = notebook[key] as StoredNote;
  switch (edit.kind) {
    case "create_note": {
      const title = new ImmutableString(edit.title);
      return (notebook[key] = { title, tags: {}, counter: new Counter(), parent: null, body: "" });
    }
    case "delete_note":
      return Reflect.deleteProperty(notebook, key);
    case "move_note":
      return (note.parent = edit.parent);
    case "set_title":
      return (note.title = new ImmutableString(edit.title));
    case "add_tag":
      return (note.tags[edit.tag] = true);
    case "remove_tag":
      return Reflect.deleteProperty(note.tags, edit.tag);
    case "increment_counter":
      return note.counter.increment(edit.amount);
    case "insert_text":
      return splice(notebook, [key, "body"], edit.offset, 0, edit.text);
    case "delete_text":
      return splice(notebook, [key, "body"], edit.start, edit.end - edit.start);
  }
}

export function readNote(notebook: Notebook, id: number): Note | undefined {
  const note = notebook[id];
  return (
    note && {
      title: note.title.toString(),
      tags: Object.keys(note.tags),
      counter: note.counter.value,
      parent: resolveParent(id, (id) => notebook[id]?.parent ?? null),
      body: note.body,
    }
  );
}
