/**
 * The published TinyBase with its own WebSocket synchronizer and server, unmodified. Each notebook
 * is one `MergeableStore` and one server path. README.md lists the defects that this finds.
 */

import {
  type BackendNode,
  type ClientNode,
  defineEngine,
  excludeFaults,
  type FaultKind,
  type RowClient,
} from "syncsim";
import type { MergeableStore } from "tinybase";
import { createWsSynchronizer } from "tinybase/synchronizers/synchronizer-ws-client";
import { createWsServer } from "tinybase/synchronizers/synchronizer-ws-server";
import { WebSocketServer } from "ws";

import { applyEdit, listRows, readRow } from "./rows.js";
import { createPersister, type MergeablePersister } from "./storage.js";

type OptionName = "request_timeout_seconds" | "resync_seconds" | "excluded_faults";
type Options = Record<OptionName, string>;

const RECONNECT_DELAY_MILLIS = 30_000;

/** Synchronizes `store` over one connection, and resolves when that has closed. */
async function runSession(store: MergeableStore, url: string, options: Options): Promise<void> {
  const socket = new WebSocket(url);
  const closed = new Promise((resolve) => socket.addEventListener("close", resolve));
  const synchronizer = await createWsSynchronizer(
    store,
    socket,
    Number(options.request_timeout_seconds),
    undefined,
    undefined,
    console.error,
  ).catch(() => undefined);
  if (!synchronizer) return;
  await synchronizer.startSync();
  // `load` pulls the changes of a peer, and `save` asks all peers to pull those of `store`.
  const resync = () => void synchronizer.load().then(() => synchronizer.save());
  const resyncMillis = Number(options.resync_seconds) * 1000;
  const interval = resyncMillis > 0 ? setInterval(resync, resyncMillis) : undefined;
  await closed;
  clearInterval(interval);
  await synchronizer.destroy();
}

async function startClient(node: ClientNode<OptionName>): Promise<RowClient> {
  const persisters = new Map<number, MergeablePersister>();
  const getPersister = (notebook: number) => persisters.get(notebook) as MergeablePersister;
  const getStore = (notebook: number) => getPersister(notebook).getStore();

  async function connect(notebook: number): Promise<void> {
    await runSession(getStore(notebook), `wss://backend/${notebook}`, node.options);
    setTimeout(() => void connect(notebook), RECONNECT_DELAY_MILLIS);
  }

  for (const notebook of node.notebooks) {
    const persister = createPersister(node.storage, String(notebook));
    persisters.set(notebook, persister);
    await persister.startAutoPersisting();
    void connect(notebook);
  }
  return {
    async applyEdit(notebook, edit) {
      applyEdit(getStore(notebook), edit);
      // The automatic save has no promise to wait for.
      await getPersister(notebook).save();
      node.acknowledgeEdit(edit.id, "local");
    },
    listItems: (notebook) => listRows(getStore(notebook)),
    readItem: (notebook, row) => readRow(getStore(notebook), row),
  };
}

function startBackend(node: BackendNode<OptionName>): void {
  createWsServer(
    new WebSocketServer({ port: 443 }),
    (path) => createPersister(node.storage, path),
    console.error,
    Number(node.options.request_timeout_seconds),
  );
}

export default defineEngine({
  name: "tinybase",
  model: "rows",
  options: {
    /** The time that a synchronizer waits for a response. This is TinyBase's default. */
    request_timeout_seconds: "1",
    /** The interval at which a client repeats the initial exchange, or 0 for never. */
    resync_seconds: "0",
    /** A comma-separated list of faults to leave out, to look past a known failure. */
    excluded_faults: "",
  },
  contract: (options) => ({
    // The protocol does not say when the server has stored a change.
    acknowledgementLevels: ["local"],
    survivedFaults: excludeFaults(
      ...(options.excluded_faults.split(",").filter(Boolean) as FaultKind[]),
    ),
  }),
  startClient,
  startBackend,
});
