/** The notebook model on a `Y.Doc`: one `Y.Map` for each note. */

import { type Note, type NoteEdit, resolveParent } from "syncsim";
import * as Y from "yjs";

const getNotes = (doc: Y.Doc) => doc.getMap<Y.Map<unknown>>("notes");
const getNote = (doc: Y.Doc, id: number) => getNotes(doc).get(String(id));

export function applyEdit(doc: Y.Doc, edit: NoteEdit): unknown {
  const note = getNote(doc, edit.note);
  const body = note?.get("body") as Y.Text;
  switch (edit.kind) {
    case "create_note": {
      const fields = Object.entries({ title: edit.title, body: new Y.Text() });
      return getNotes(doc).set(String(edit.note), new Y.Map<unknown>(fields));
    }
    case "delete_note":
      return getNotes(doc).delete(String(edit.note));
    case "move_note":
      return note?.set("parent", edit.parent);
    case "set_title":
      return note?.set("title", edit.title);
    case "add_tag":
      return note?.set(`tag:${edit.tag}`, edit.tag);
    case "remove_tag":
      return note?.delete(`tag:${edit.tag}`);
    case "increment_counter":
      return note?.set(`increment:${edit.id}`, edit.amount);
    case "insert_text":
      return body.insert(edit.offset, edit.text);
    case "delete_text":
      return body.delete(edit.start, edit.end - edit.start);
  }
}

export function listNotes(doc: Y.Doc): number[] {
  return [...getNotes(doc).keys()].map(Number);
}

export function readNote(doc: Y.Doc, id: number): Note | undefined {
  const note = getNote(doc, id);
  if (!note) return undefined;
  const listValues = (prefix: string) =>
    [...note.keys()].filter((key) => key.startsWith(prefix)).map((key) => note.get(key));
  return {
    title: note.get("title") as string,
    tags: listValues("tag:") as string[],
    counter: (listValues("increment:") as number[]).reduce((sum, amount) => sum + amount, 0),
    parent: resolveParent(id, (id) => (getNote(doc, id)?.get("parent") ?? null) as number | null),
    body: (note.get("body") as Y.Text).toJSON(),
  };
}
