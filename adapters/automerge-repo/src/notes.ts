/** The notebook model on an Automerge document, whose root maps each note's ID to the note. */

import { Counter, ImmutableString, splice } from "@automerge/automerge";
import { type Note, type NoteEdit, resolveParent } from "syncsim";

interface StoredNote extends Pick<Note, "body" | "parent"> {
  title: ImmutableString;
  tags: Record<string, true>;
  counter: Counter;
}

export type Notebook = Partial<Record<string, StoredNote>>;

/** `notebook` is the argument of a `change` callback. */
export function applyEdit(notebook: Notebook, edit: NoteEdit): void {
  const key = String(edit.note);
  const [note, body] = [notebook[key] as StoredNote, [key, "body"]];
  if (edit.kind === "create_note") {
    const title = new ImmutableString(edit.title);
    notebook[key] = { title, tags: {}, counter: new Counter(), parent: null, body: "" };
  } else if (edit.kind === "delete_note") Reflect.deleteProperty(notebook, key);
  else if (edit.kind === "move_note") note.parent = edit.parent;
  else if (edit.kind === "set_title") note.title = new ImmutableString(edit.title);
  else if (edit.kind === "add_tag") note.tags[edit.tag] = true;
  else if (edit.kind === "remove_tag") Reflect.deleteProperty(note.tags, edit.tag);
  else if (edit.kind === "increment_counter") note.counter.increment(edit.amount);
  else if (edit.kind === "insert_text") splice(notebook, body, edit.offset, 0, edit.text);
  else splice(notebook, body, edit.start, edit.end - edit.start);
}

export function readNote(notebook: Notebook, id: number): Note | undefined {
  if (!notebook[id]) return undefined;
  const { title, tags, counter, body } = notebook[id];
  const parent = resolveParent(id, (id) => notebook[id]?.parent ?? null);
  return { title: title.toString(), tags: Object.keys(tags), counter: counter.value, parent, body };
}
