/** Yjs behind a relay that holds no document, and serves its log with `Y.mergeUpdates`. */

import { decodeAny, encodeAny } from "lib0/buffer";
import { type Connection, defineEngine, excludeFaults, type KeyValueStore } from "syncsim";
import * as Y from "yjs";

import { applyEdit, getNotes, readNote } from "./notes.js";

/** `range` has indexes in the notebook's log, and `keys` are those of entries in the outbox. */
type Message = { id: number; range: number[]; keys: string[]; update?: Uint8Array };

const merge = (updates: Uint8Array[]) => (updates.length ? Y.mergeUpdates(updates) : undefined);
const getCursor = (store: KeyValueStore, id: number) => Number(store.getText(`cursor/${id}`) ?? 0);
const survivedFaults = excludeFaults("wipe", "restore");

export default defineEngine({
  name: "yjs",
  model: "notebook",
  contract: { transportMode: "unordered", acknowledgementLevels: ["local"], survivedFaults },
  startBackend(node) {
    const [storage, peers] = [node.storage, new Map<unknown, Connection>()];
    storage.syncBlocking();
    function answerRequest(connection: Connection, payload: Uint8Array): void {
      const { id, range, keys, update } = decodeAny(payload) as Message;
      const [start, end] = [range[0], getCursor(storage, id)];
      peers.set(connection.peer, connection);
      const entries = Array.from({ length: end - start }, (_, index) => `${id}/${start + index}`);
      const missing = merge(entries.map((key) => storage.get(key) as Uint8Array));
      if (missing) connection.send(encodeAny({ id, range: [start, end], update: missing }));
      if (!update) return;
      storage.put(`${id}/${end}`, update);
      storage.put(`cursor/${id}`, String(end + 1));
      storage.syncBlocking();
      for (const client of node.members.get(id) ?? [])
        peers.get(client)?.send(encodeAny({ id, range: [end, end + 1], update }));
      connection.send(encodeAny({ keys }));
    }
    node.acceptConnections((peer) => (peer.onMessage = (payload) => answerRequest(peer, payload)));
  },
  startClient(node) {
    const { storage, notebooks } = node;
    const docs = Object.fromEntries(notebooks.map((id) => [id, new Y.Doc()]));
    for (const id of notebooks)
      for (const [, update] of storage.scanPrefix(`update/${id}/`)) Y.applyUpdate(docs[id], update);
    storage.syncBlocking();
    let [connection, isConnecting] = [undefined as Connection | undefined, false];
    const createKey = (id: number) => `${id}/${1e9 + node.allocateSerialNumber()}`;
    function sendRequest(id: number, prefix = `${id}/`, start = getCursor(storage, id)): void {
      const outbox = new Map(storage.scanPrefix(`outbox/${prefix}`));
      const update = merge([...outbox.values()]);
      connection?.send(encodeAny({ id, range: [start], keys: [...outbox.keys()], update }));
    }
    function exchangeUpdates(): void {
      if (connection) for (const id of notebooks) sendRequest(id);
      if (isConnecting || !navigator.onLine) return;
      const attempt = node.connect("backend");
      isConnecting = true;
      attempt.onOpen = () => ((connection = attempt), exchangeUpdates());
      attempt.onClose = () => ([connection, isConnecting] = [undefined, false]);
      attempt.onMessage = (payload) => {
        const { id, range, keys, update } = decodeAny(payload) as Message;
        if (!update) return storage.writeBatch(keys.map((key) => [key, null]));
        Y.applyUpdate(docs[id], update);
        storage.put(`update/${createKey(id)}`, update);
        if (range[0] === getCursor(storage, id)) storage.put(`cursor/${id}`, String(range[1]));
      };
    }
    setInterval(exchangeUpdates, 30_000);
    exchangeUpdates();
    return {
      applyEdit(id, edit) {
        const [key, update] = [createKey(id), applyEdit(docs[id], edit)];
        storage.writeBatch([`update/${key}`, `outbox/${key}`].map((key) => [key, update]));
        storage.syncBlocking();
        sendRequest(id, key, Infinity);
        node.acknowledgeEdit(edit.id, "local");
      },
      listItems: (id) => [...getNotes(docs[id]).keys()].map(Number),
      readItem: (id, note) => readNote(docs[id], note),
    };
  },
});
