/** TinyBase in an Expo app, with its own expo-sqlite persister and WebSocket synchronizer. */

import NetInfo from "@react-native-community/netinfo";
import { openDatabaseAsync } from "expo-sqlite";
import { AppState } from "react-native";
import { defineEngine, excludeListedFaults, type Row } from "syncsim";
import { createMergeableStore, type MergeableStore } from "tinybase";
import { createExpoSqlitePersister } from "tinybase/persisters/persister-expo-sqlite";
import { createWsSynchronizer } from "tinybase/synchronizers/synchronizer-ws-client";

const OPTIONS = {
  request_timeout_seconds: "1",
  resync_seconds: "0",
  excluded_faults: "",
  journal_mode: "wal",
};
const RECONNECT_DELAY_MILLIS = 30_000;

/** Synchronizes `store` until the connection closes. */
async function runSession(store: MergeableStore, url: string, options: typeof OPTIONS) {
  const socket = new WebSocket(url);
  const closed = new Promise((resolve) => socket.addEventListener("close", resolve));
  const settings = [Number(options.request_timeout_seconds), undefined, undefined] as const;
  const synchronizer = await createWsSynchronizer(store, socket, ...settings, console.error).catch(
    () => undefined,
  );
  if (!synchronizer) return;
  await synchronizer.startSync();
  const resync = () => void synchronizer.load().then(() => synchronizer.save());
  const resyncMillis = Number(options.resync_seconds) * 1000;
  const interval = resyncMillis > 0 ? setInterval(resync, resyncMillis) : undefined;
  await closed;
  clearInterval(interval);
  await synchronizer.destroy();
}

/** Starts a session when the app gets a network or returns to the foreground, and after one has ended. */
function keepSession(startSession: () => Promise<void>): void {
  let isRunning = false;
  let retryTimer: ReturnType<typeof setTimeout> | undefined;
  function connect(): void {
    if (isRunning) return;
    isRunning = true;
    clearTimeout(retryTimer);
    void startSession().then(() => {
      isRunning = false;
      retryTimer = setTimeout(connect, RECONNECT_DELAY_MILLIS);
    });
  }
  NetInfo.addEventListener(({ isConnected }) => isConnected && connect());
  AppState.addEventListener("change", (state) => state === "active" && connect());
}

async function openPersister(notebook: number, options: typeof OPTIONS) {
  const database = await openDatabaseAsync(`${notebook}.db`);
  await database.execAsync(`PRAGMA journal_mode = ${options.journal_mode}`);
  const store = createMergeableStore();
  const persister = createExpoSqlitePersister(store, database, "store", undefined, console.error);
  // No other connection writes to the database, so there is no change to load later.
  await persister.load();
  await persister.startAutoSave();
  keepSession(() => runSession(store, `wss://backend/${notebook}`, options));
  return persister;
}

export default defineEngine({
  name: "tinybase-expo",
  model: "rows",
  options: OPTIONS,
  contract: (options) => ({
    // The protocol does not say when the server has stored a change.
    acknowledgementLevels: ["local"],
    survivedFaults: [...excludeListedFaults(options.excluded_faults), "background"],
  }),
  async startClient(node) {
    type Persister = Awaited<ReturnType<typeof openPersister>>;
    const persisters = new Map<number, Persister>();
    for (const id of node.notebooks) persisters.set(id, await openPersister(id, node.options));
    const getStore = (id: number) => (persisters.get(id) as Persister).getStore();
    // The cells are those of the browser's adapter, in which only an insertion writes `exists`.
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
