/**
 * Yjs with marks and `Y.UndoManager`, on the backend of engine.ts. The root map holds a text for
 * each note.
 *
 * Unlike that engine's client, this one keeps the updates in causal order, as the published
 * providers do. Yjs deletes the format items that look redundant to it, also while it lacks an update.
 */

import { decodeAny, encodeAny } from "lib0/buffer";
import { type Connection, defineEngine, type RichTextEdit } from "syncsim";
import * as Y from "yjs";

import plainEngine from "./engine.js";

type Message = { id: number; range: number[]; keys: string[]; update?: Uint8Array };
type Delta = { insert: string; attributes?: Record<string, string> }[];

/** The origins of transactions. Yjs's own cleanup of format items has neither. */
const [USER, REMOTE] = ["user", "remote"];

class Notebook {
  readonly doc = new Y.Doc();
  readonly texts = this.doc.getMap<Y.Text>("notes");
  readonly #undoManager = new Y.UndoManager(this.texts, { trackedOrigins: new Set([USER]) });

  applyEdit(edit: RichTextEdit): void {
    if (edit.kind === "undo") return this.#undoLatestEdit();
    const key = String(edit.item);
    const text = this.texts.get(key) as Y.Text;
    // A `captureTimeout` of 0 would still merge two edits if the clock is set back between them.
    this.#undoManager.stopCapturing();
    this.doc.transact(() => {
      if (edit.kind === "create") this.texts.set(key, new Y.Text());
      else if (edit.kind === "delete") this.texts.delete(key);
      else if (edit.kind === "insert_text") text.insert(edit.offset, edit.text);
      else if (edit.kind === "delete_text") text.delete(edit.start, edit.end - edit.start);
      else if (edit.kind === "mark_text")
        text.format(edit.start, edit.end - edit.start, { [edit.name]: edit.value });
      else throw new TypeError(`the schema has no field for ${edit.kind}`);
    }, USER);
  }

  /** `undo` continues with the earlier entries if other authors have left one nothing to revert. */
  #undoLatestEdit(): void {
    const stack = this.#undoManager.undoStack;
    const earlierEntries = stack.splice(0, stack.length - 1);
    this.#undoManager.undo();
    stack.unshift(...earlierEntries);
  }
}

export default defineEngine({
  name: "yjs-rich-text",
  model: "rich_text",
  schema: {
    collections: { note: { fields: { body: { type: "text", policy: "marks_may_spread" } } } },
  },
  contract: { transportMode: "unordered" },
  startBackend: (node) => plainEngine.startBackend?.(node),
  startClient(node) {
    const { storage } = node;
    const notebooks = Object.fromEntries(node.notebooks.map((id) => [id, new Notebook()]));
    let [connection, isConnecting] = [undefined as Connection | undefined, false];
    const createKey = (id: number) => `${id}/${1e9 + node.allocateSerialNumber()}`;
    const getCursor = (id: number) => Number(storage.getText(`cursor/${id}`) ?? 0);
    /** The edits that wait for the backend, by the last key of the outbox after each. */
    const pendingEdits = new Map<string, number[]>();
    for (const id of node.notebooks) {
      const { doc } = notebooks[id];
      doc.on("update", (update: Uint8Array, origin: unknown) => {
        if (origin === REMOTE) return;
        const key = createKey(id);
        storage.writeBatch([`update/${key}`, `outbox/${key}`].map((key) => [key, update]));
        storage.syncBlocking();
        sendRequest(id);
      });
      const updates = [...storage.scanPrefix(`update/${id}/`)].map(([, update]) => update);
      Y.applyUpdate(doc, Y.mergeUpdates(updates), REMOTE);
    }
    storage.syncBlocking();

    /** Each request has the whole outbox, so no update reaches the log before an earlier one. */
    function sendRequest(id: number): void {
      const outbox = new Map(storage.scanPrefix(`outbox/${id}/`));
      const update = outbox.size ? Y.mergeUpdates([...outbox.values()]) : undefined;
      connection?.send(encodeAny({ id, range: [getCursor(id)], keys: [...outbox.keys()], update }));
    }
    function confirmEntries(keys: string[]): void {
      storage.writeBatch(keys.map((key) => [key, null]));
      for (const key of keys) {
        for (const edit of pendingEdits.get(key) ?? []) node.acknowledgeEdit(edit, "backend");
        pendingEdits.delete(key);
      }
    }
    function receiveMessage({ id, range, keys, update }: Message): void {
      if (!update) return confirmEntries(keys);
      // The next request fetches an update that follows a gap again.
      if (range[0] > getCursor(id) || range[1] <= getCursor(id)) return;
      storage.put(`update/${createKey(id)}`, update);
      storage.put(`cursor/${id}`, String(range[1]));
      Y.applyUpdate(notebooks[id].doc, update, REMOTE);
    }
    function exchangeUpdates(): void {
      if (connection) node.notebooks.forEach(sendRequest);
      if (isConnecting || !navigator.onLine) return;
      const attempt = node.connect("backend");
      isConnecting = true;
      attempt.onOpen = () => ((connection = attempt), exchangeUpdates());
      attempt.onClose = () => ([connection, isConnecting] = [undefined, false]);
      attempt.onMessage = (payload) => receiveMessage(decodeAny(payload) as Message);
    }
    setInterval(exchangeUpdates, 30_000);
    exchangeUpdates();
    return {
      applyEdit(id, edit) {
        notebooks[id].applyEdit(edit);
        node.acknowledgeEdit(edit.id, "local");
        // An undo may have nothing left to revert, and then makes no update.
        const key = [...storage.scanPrefix(`outbox/${id}/`)].at(-1)?.[0];
        if (key) pendingEdits.set(key, [...(pendingEdits.get(key) ?? []), edit.id]);
        else node.acknowledgeEdit(edit.id, "backend");
      },
      listItems: (id) => [...notebooks[id].texts.keys()].map(Number),
      readItem(id, note) {
        const delta = notebooks[id].texts.get(String(note))?.toDelta() as Delta | undefined;
        const body = delta?.map(({ insert, attributes }) => ({ text: insert, marks: attributes }));
        return body && { collection: "note", fields: { body } };
      },
    };
  },
});
