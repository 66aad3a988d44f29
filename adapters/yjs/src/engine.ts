/**
 * Yjs behind a relay that holds no document: it numbers the updates of each notebook and compacts
 * them with `Y.mergeUpdates`. Messages are dropped, duplicated and reordered, and the clients never
 * exchange state vectors, so Yjs itself must cope with every order of updates.
 */

import {
  type BackendNode,
  type ClientNode,
  type Connection,
  defineEngine,
  excludeFaults,
  type NotebookClient,
} from "syncsim";
import * as Y from "yjs";

import { applyEdit, listNotes, readNote } from "./notes.js";

const RETRY_INTERVAL_MILLIS = 30_000;
const MAX_LOG_LENGTH = 8;

/** Updates are base64. A cursor is the number of a notebook's updates that a client has. */
type Message =
  | { type: "push"; notebook: number; keys: string[]; update: string }
  | { type: "stored"; keys: string[] }
  | { type: "pull"; cursors: [notebook: number, cursor: number][] }
  | { type: "updates"; notebook: number; start: number; end: number; update: string };

/** `snapshot` merges the first `snapshotEnd` updates of a notebook, and `log` has the others. */
interface History {
  snapshot: string[];
  snapshotEnd: number;
  log: string[];
}

const encodeUpdate = (update: Uint8Array) => Buffer.from(update).toString("base64");
const decodeUpdate = (text: string) => new Uint8Array(Buffer.from(text, "base64"));
const mergeUpdates = (updates: string[]) => encodeUpdate(Y.mergeUpdates(updates.map(decodeUpdate)));
const parseMessage = (bytes: Uint8Array) => JSON.parse(Buffer.from(bytes).toString()) as Message;
const sendMessage = (to: Connection | undefined, message: Message) =>
  to?.send(JSON.stringify(message));

function startBackend(node: BackendNode): void {
  const connections = new Map<unknown, Connection>();
  const histories = new Map<number, History>();
  for (const notebook of node.members.keys()) {
    const stored = node.storage.getText(String(notebook));
    histories.set(
      notebook,
      stored ? (JSON.parse(stored) as History) : { snapshot: [], snapshotEnd: 0, log: [] },
    );
  }
  // What a crash left readable may still be unsynced, and no client may see it before it is durable.
  node.storage.syncBlocking();

  function appendUpdate(notebook: number, update: string): void {
    const history = histories.get(notebook) as History;
    const end = history.snapshotEnd + history.log.push(update);
    if (history.log.length === MAX_LOG_LENGTH) {
      history.snapshot = [mergeUpdates([...history.snapshot, ...history.log.splice(0)])];
      history.snapshotEnd = end;
    }
    node.storage.put(String(notebook), JSON.stringify(history));
    node.storage.syncBlocking();
    for (const client of node.members.get(notebook) ?? []) {
      sendMessage(connections.get(client), {
        type: "updates",
        notebook,
        start: end - 1,
        end,
        update,
      });
    }
  }

  function sendMissingUpdates(connection: Connection, notebook: number, start: number): void {
    const { snapshot, snapshotEnd, log } = histories.get(notebook) as History;
    const updates = start < snapshotEnd ? [...snapshot, ...log] : log.slice(start - snapshotEnd);
    if (updates.length === 0) return;
    const end = snapshotEnd + log.length;
    sendMessage(connection, {
      type: "updates",
      notebook,
      start,
      end,
      update: mergeUpdates(updates),
    });
  }

  node.acceptConnections((connection) => {
    connections.set(connection.peer, connection);
    connection.onMessage = (payload) => {
      const message = parseMessage(payload);
      if (message.type === "pull") {
        for (const [notebook, cursor] of message.cursors)
          sendMissingUpdates(connection, notebook, cursor);
      } else if (message.type === "push") {
        appendUpdate(message.notebook, message.update);
        sendMessage(connection, { type: "stored", keys: message.keys });
      }
    };
  });
}

function startClient(node: ClientNode): NotebookClient {
  const { storage } = node;
  const docs = new Map(node.notebooks.map((notebook) => [notebook, new Y.Doc()]));
  const getDoc = (notebook: number) => docs.get(notebook) as Y.Doc;
  const getCursor = (notebook: number) => Number(storage.getText(`cursor/${notebook}`) ?? 0);
  const storedUpdates = storage.scanPrefix("update/");
  let updateCount = storedUpdates.length;
  const createKey = (notebook: number) => `${notebook}/${String(updateCount++).padStart(9, "0")}`;
  for (const [key, update] of storedUpdates)
    Y.applyUpdate(getDoc(Number(key.split("/")[1])), update);
  storage.syncBlocking();
  let connection: Connection | undefined;
  let isConnecting = false;

  function receiveMessage(message: Message): void {
    if (message.type === "stored") storage.writeBatch(message.keys.map((key) => [key, null]));
    if (message.type !== "updates") return;
    const { notebook, start, end } = message;
    const update = decodeUpdate(message.update);
    Y.applyUpdate(getDoc(notebook), update);
    storage.put(`update/${createKey(notebook)}`, update);
    const cursor = getCursor(notebook);
    if (start <= cursor && end > cursor) storage.put(`cursor/${notebook}`, String(end));
  }

  /** Sends the outbox entries whose keys start with `prefix` as one update. */
  function pushUpdates(notebook: number, prefix: string): void {
    const entries = storage.scanPrefix(prefix);
    if (entries.length === 0) return;
    const update = encodeUpdate(Y.mergeUpdates(entries.map(([, update]) => update)));
    sendMessage(connection, { type: "push", notebook, keys: entries.map(([key]) => key), update });
  }

  function exchangeUpdates(): void {
    if (connection) {
      for (const notebook of node.notebooks) pushUpdates(notebook, `outbox/${notebook}/`);
      sendMessage(connection, {
        type: "pull",
        cursors: node.notebooks.map((id) => [id, getCursor(id)]),
      });
    } else if (navigator.onLine && !isConnecting) {
      const attempt = node.connect("backend");
      isConnecting = true;
      attempt.onOpen = () => {
        connection = attempt;
        exchangeUpdates();
      };
      attempt.onMessage = (payload) => receiveMessage(parseMessage(payload));
      attempt.onClose = () => ([connection, isConnecting] = [undefined, false]);
    }
  }
  setInterval(exchangeUpdates, RETRY_INTERVAL_MILLIS);
  addEventListener("online", exchangeUpdates);
  exchangeUpdates();

  return {
    applyEdit(notebook, edit) {
      const doc = getDoc(notebook);
      const saveUpdate = (update: Uint8Array): void => {
        const key = createKey(notebook);
        storage.writeBatch([`update/${key}`, `outbox/${key}`].map((key) => [key, update]));
        storage.syncBlocking();
        pushUpdates(notebook, `outbox/${key}`);
      };
      doc.on("update", saveUpdate);
      doc.transact(() => applyEdit(doc, edit));
      doc.off("update", saveUpdate);
      node.acknowledgeEdit(edit.id, "local");
    },
    listItems: (notebook) => listNotes(getDoc(notebook)),
    readItem: (notebook, id) => readNote(getDoc(notebook), id),
  };
}

export default defineEngine({
  name: "yjs",
  model: "notebook",
  contract: {
    transportMode: "unordered",
    acknowledgementLevels: ["local"],
    // If a device is lost while an earlier update of it is missing, its later ones never apply.
    survivedFaults: excludeFaults("wipe", "restore"),
  },
  startClient,
  startBackend,
});
