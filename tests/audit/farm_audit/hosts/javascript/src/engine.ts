/**
 * The audit's replicated engine on the JavaScript host. It has the protocol, the defects and the log
 * records of ../../process, and no text.
 */

import {
  type BackendNode,
  type ClientNode,
  defineEngine,
  type KeyValueStore,
  type Note,
  type NotebookClient,
  type NoteEdit,
} from "syncsim";

const POLL_MILLIS = 90_000;
/** Five minutes into a plan: after the barrier of scenarios/replicated.toml. */
const FINAL_STATE_UNIX_MILLIS = 1_798_761_900_000;

type Edit = NoteEdit & { notebook: number };

function loadEdits(storage: KeyValueStore, key: string): Edit[] {
  return JSON.parse(storage.getText(key) ?? "[]") as Edit[];
}

function excludeEdits(edits: Edit[], excluded: Edit[]): Edit[] {
  const ids = new Set(excluded.map((edit) => edit.id));
  return edits.filter((edit) => !ids.has(edit.id));
}

/** Appends the new ones of `edits` to `log`, which is stored under `key`. */
function appendEdits(storage: KeyValueStore, key: string, log: Edit[], edits: Edit[]): void {
  const added = excludeEdits(edits, log);
  log.push(...added);
  if (added.length > 0) storage.put(key, JSON.stringify(log));
}

/** Omits, repeats or postpones one edit. Equal logs get the same change. */
function alterLog(edits: Edit[]): Edit[] {
  const checksum = edits.reduce((sum, edit) => (sum * 31 + edit.id) % 1_000_003, 0);
  const selected = edits.filter((_, index) => index === Math.floor(checksum / 3) % edits.length);
  const others = excludeEdits(edits, selected);
  if (checksum % 3 === 0) return others;
  return [...(checksum % 3 === 1 ? edits : others), ...selected];
}

function computeNotes(edits: Edit[]): Map<number, Note> {
  const notes = new Map<number, Note>();
  for (const edit of edits) {
    const note = notes.get(edit.note);
    if (edit.kind === "create_note") {
      notes.set(edit.note, { title: edit.title, tags: [], counter: 0, parent: null, body: "" });
    } else if (edit.kind === "delete_note") notes.delete(edit.note);
    else if (!note) continue;
    else if (edit.kind === "set_title") note.title = edit.title;
    else if (edit.kind === "add_tag") note.tags = [...new Set([...note.tags, edit.tag])];
    else if (edit.kind === "remove_tag")
      note.tags = [...note.tags].filter((tag) => tag !== edit.tag);
    else if (edit.kind === "increment_counter") note.counter += edit.amount;
  }
  return notes;
}

function startBackend(node: BackendNode): void {
  const log = loadEdits(node.storage, "log");
  node.serveHttp(async (request) => {
    const { cursor, edits } = (await request.json()) as { cursor: number; edits: Edit[] };
    appendEdits(node.storage, "log", log, edits);
    const missing = log.slice(cursor);
    await node.storage.sync();
    return Response.json(missing);
  });
}

function startClient(node: ClientNode<"defect">): NotebookClient {
  const { storage, options } = node;
  const confirmed = loadEdits(storage, "confirmed");
  const own = loadEdits(storage, "own");

  function listEdits(notebook: number): Edit[] {
    const edits = [...confirmed, ...excludeEdits(own, confirmed)];
    return edits.filter((edit) => edit.notebook === notebook);
  }

  function readNotes(notebook: number): Map<number, Note> {
    const edits = listEdits(notebook);
    if (Date.now() < FINAL_STATE_UNIX_MILLIS) return computeNotes(edits);
    const notes = computeNotes(options.defect === "altered_log" ? alterLog(edits) : edits);
    console.log(JSON.stringify({ type: "state", notebook, state: Object.fromEntries(notes) }));
    return notes;
  }

  async function exchangeEdits(): Promise<void> {
    const body = JSON.stringify({ cursor: confirmed.length, edits: excludeEdits(own, confirmed) });
    const edits = await fetch("http://backend:8080/", { method: "POST", body })
      .then((response) => response.json() as Promise<Edit[]>)
      .catch(() => []);
    appendEdits(storage, "confirmed", confirmed, edits);
    for (const { id } of edits) {
      if (own.some((edit) => edit.id === id)) node.acknowledgeEdit(id, "backend");
    }
  }

  const startExchange = () => void exchangeEdits();
  setInterval(startExchange, POLL_MILLIS);
  addEventListener("online", startExchange);
  startExchange();

  return {
    async applyEdit(notebook, edit) {
      const note = readNotes(notebook).get(edit.note) ?? null;
      const knownIds = listEdits(notebook).map(({ id }) => id);
      console.log(JSON.stringify({ type: "edit", id: edit.id, note, known_ids: knownIds }));
      appendEdits(storage, "own", own, [{ ...edit, notebook }]);
      if (options.defect !== "missing_sync") await storage.sync();
      node.acknowledgeEdit(edit.id, "local");
      startExchange();
    },
    listItems: (notebook) => readNotes(notebook).keys(),
    readItem: (notebook, note) => readNotes(notebook).get(note),
  };
}

export default defineEngine({
  name: "audit-javascript",
  model: "notebook",
  contract: {
    editKinds: ["create_note", "delete_note", "set_title", "set_tag", "increment_counter"],
  },
  options: { defect: "none" },
  startClient,
  startBackend,
});
