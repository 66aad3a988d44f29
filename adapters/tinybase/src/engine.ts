/** TinyBase with its own WebSocket synchronizer and server. README.md has the options and defects. */

import { defineEngine, excludeListedFaults, type Row } from "syncsim";
import type { MergeableStore } from "tinybase";
import { createWsSynchronizer } from "tinybase/synchronizers/synchronizer-ws-client";
import { createWsServer } from "tinybase/synchronizers/synchronizer-ws-server";
import { WebSocketServer } from "ws";

import { createPersister, type MergeablePersister } from "./storage.js";

const OPTIONS = { request_timeout_seconds: "1", resync_seconds: "0", excluded_faults: "" };
const RECONNECT_DELAY_MILLIS = 30_000;

/** Synchronizes `store` over one connection after another. */
async function runSessions(store: MergeableStore, url: string, options: typeof OPTIONS) {
  const socket = new WebSocket(url);
  const closed = new Promise((resolve) => socket.addEventListener("close", resolve));
  const settings = [Number(options.request_timeout_seconds), undefined, undefined] as const;
  const synchronizer = await createWsSynchronizer(store, socket, ...settings, console.error).catch(
    () => undefined,
  );
  if (synchronizer) {
    await synchronizer.startSync();
    // `load` pulls the changes of a peer, and `save` asks all peers to pull those of `store`.
    const resync = () => void synchronizer.load().then(() => synchronizer.save());
    const resyncMillis = Number(options.resync_seconds) * 1000;
    const interval = resyncMillis > 0 ? setInterval(resync, resyncMillis) : undefined;
    await closed;
    clearInterval(interval);
    await synchronizer.destroy();
  }
  setTimeout(() => void runSessions(store, url, options), RECONNECT_DELAY_MILLIS);
}

export default defineEngine({
  name: "tinybase",
  model: "rows",
  options: OPTIONS,
  contract: (options) => ({
    // The protocol does not say when the server has stored a change.
    acknowledgementLevels: ["local"],
    survivedFaults: excludeListedFaults(options.excluded_faults),
  }),
  startBackend({ storage, options }) {
    const server = new WebSocketServer({ port: 443 });
    const timeoutSeconds = Number(options.request_timeout_seconds);
    createWsServer(server, (path) => createPersister(storage, path), console.error, timeoutSeconds);
  },
  async startClient(node) {
    const persisters = new Map(
      node.notebooks.map((id) => [id, createPersister(node.storage, `${id}`)]),
    );
    const getStore = (id: number) => (persisters.get(id) as MergeablePersister).getStore();
    for (const [id, persister] of persisters) {
      await persister.startAutoPersisting();
      void runSessions(getStore(id), `wss://backend/${id}`, node.options);
    }
    // Only an insertion writes `exists`. An update that is concurrent with a deletion leaves one cell.
    const readItem = (notebook: number, row: number) => {
      const { exists, ...columns } = getStore(notebook).getRow("rows", `${row}`);
      return exists ? { columns: columns as Row["columns"] } : undefined;
    };
    return {
      async applyEdit(notebook, edit) {
        const store = getStore(notebook);
        const row = String(edit.row);
        if (edit.kind === "insert_row")
          store.setRow("rows", row, { ...edit.columns, exists: true });
        else if (edit.kind === "update_row") store.setCell("rows", row, edit.column, edit.value);
        else store.delRow("rows", row);
        // The automatic save has no promise to wait for.
        await persisters.get(notebook)?.save();
        node.acknowledgeEdit(edit.id, "local");
      },
      listItems: (id) =>
        getStore(id)
          .getRowIds("rows")
          .map(Number)
          .filter((row) => readItem(id, row)),
      readItem,
    };
  },
});
