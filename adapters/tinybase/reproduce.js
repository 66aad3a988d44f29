/**
 * Reproduces the defects of README.md without syncsim, on real timers and loopback sockets:
 * `node reproduce.js timeout|clock_ahead|clock_set_back`.
 */

import { once } from "node:events";
import { setTimeout as sleep } from "node:timers/promises";

import { createMergeableStore } from "tinybase";
import { createWsSynchronizer } from "tinybase/synchronizers/synchronizer-ws-client";
import { createWsServer } from "tinybase/synchronizers/synchronizer-ws-server";
import { WebSocket, WebSocketServer } from "ws";

/** @typedef {import("tinybase").MergeableStore} MergeableStore */

const TEN_MINUTES_MILLIS = 600_000;

const server = new WebSocketServer({ host: "127.0.0.1", port: 0 });
await once(server, "listening");
createWsServer(server);
const { port } = /** @type {import("node:net").AddressInfo} */ (server.address());

/** @param {MergeableStore} store */
async function connectStore(store) {
  const socket = new WebSocket(`ws://127.0.0.1:${port}/notebook`);
  return createWsSynchronizer(store, socket, 1, undefined, undefined, console.error);
}

/** @param {number} offsetMillis */
function createStoreWithClockOffset(offsetMillis) {
  return createMergeableStore(undefined, () => Date.now() + offsetMillis);
}

/** @type {Partial<Record<string, () => void | Promise<void>>>} */
const REPRODUCTIONS = {
  async timeout() {
    const [author, reader] = [createMergeableStore(), createMergeableStore()];
    await (await connectStore(reader)).startSync();
    author.setCell("rows", "1", "name", "written offline");
    const synchronizer = await connectStore(author);
    const socket = synchronizer.getWebSocket();
    // The author receives nothing for 4 s, and then everything.
    socket.pause();
    await Promise.all([synchronizer.startSync(), sleep(4000)]);
    socket.resume();
    await sleep(5000);
    console.log("5 s after the stall, the connected reader has", reader.getTables());
  },

  async clock_ahead() {
    const [author, reader] = [
      createStoreWithClockOffset(TEN_MINUTES_MILLIS),
      createMergeableStore(),
    ];
    const synchronizers = await Promise.all([author, reader].map(connectStore));
    await Promise.all(synchronizers.map((synchronizer) => synchronizer.startSync()));
    author.setCell("rows", "1", "name", "written 10 minutes ahead");
    await sleep(2000);
    console.log("2 s after the edit, the connected reader has", reader.getTables());
  },

  clock_set_back() {
    const saved = createMergeableStore()
      .setCell("rows", "1", "name", "saved")
      .getMergeableContent();
    const restarted = createStoreWithClockOffset(-TEN_MINUTES_MILLIS).setMergeableContent(saved);
    console.log("with the clock set back 10 minutes, the loaded store has", restarted.getTables());
  },
};

const reproduce = REPRODUCTIONS[process.argv[2]];
if (!reproduce) throw new Error(`expected one of ${Object.keys(REPRODUCTIONS).join(", ")}`);
await reproduce();
process.exit(0);
