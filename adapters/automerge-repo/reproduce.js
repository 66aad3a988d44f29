/**
 * Reproduces the defects of README.md without syncsim, on real timers and loopback sockets:
 * `node reproduce.js clock|timeout|loop|stale`.
 */

import { once } from "node:events";
import { setTimeout as sleep } from "node:timers/promises";

import * as Automerge from "@automerge/automerge";
import { Repo } from "@automerge/automerge-repo";
import {
  WebSocketClientAdapter,
  WebSocketServerAdapter,
} from "@automerge/automerge-repo-network-websocket";
import { WebSocketServer } from "ws";

/** @typedef {import("@automerge/automerge-repo").DocHandle<{ value: number }>} Handle */
/** @typedef {ConstructorParameters<typeof WebSocketServerAdapter>[0]} ServerParameter */

const server = new WebSocketServer({ host: "127.0.0.1", port: 0 });
await once(server, "listening");
const { port } = /** @type {import("node:net").AddressInfo} */ (server.address());
// The adapter is typed against the CommonJS declarations of `ws`, which differ from the ESM ones.
const serverAdapter = new WebSocketServerAdapter(
  /** @type {ServerParameter} */ (/** @type {unknown} */ (server)),
);
// A server that answers requests and announces no document.
new Repo({ network: [serverAdapter], sharePolicy: () => Promise.resolve(false) });

async function connectClient() {
  const adapter = new WebSocketClientAdapter(`ws://127.0.0.1:${port}`, 2000);
  const repo = new Repo({ network: [adapter] });
  await sleep(1000);
  return { adapter, repo };
}

async function shareDocument() {
  const [author, reader] = [await connectClient(), await connectClient()];
  const written = author.repo.create({ value: 0 });
  await sleep(1000);
  /** @type {Handle} */
  const read = await reader.repo.find(written.url);
  await sleep(1000);
  return { written, read, readerAdapter: reader.adapter };
}

/** @type {Partial<Record<string, () => void | Promise<void>>>} */
const REPRODUCTIONS = {
  async clock() {
    const { written, read } = await shareDocument();
    const getRealTime = Date.now.bind(Date);
    Date.now = () => getRealTime() - 15_000;
    const start = performance.now();
    written.change((doc) => (doc.value = 1));
    while (read.doc().value !== 1) await sleep(50);
    console.log(
      `with the clock set back 15 s, a change took ${Math.round(performance.now() - start)} ms`,
    );
  },

  async timeout() {
    const { adapter, repo } = await connectClient();
    // The client goes offline between announcing a document and sending its content.
    adapter.receiveMessage = () => adapter.disconnect();
    repo.create({ value: 0 });
    await sleep(70_000);
    console.log("the server survived");
  },

  async loop() {
    const { written, read, readerAdapter } = await shareDocument();
    // The reader's connection breaks while the message with this change is in transit.
    const receiveMessage = readerAdapter.receiveMessage.bind(readerAdapter);
    let messageCount = 0;
    readerAdapter.receiveMessage = (bytes) => {
      if (messageCount++ > 0) receiveMessage(bytes);
      else readerAdapter.socket?.terminate();
    };
    written.change((doc) => (doc.value = 1));
    await sleep(10_000);
    console.log(
      `10 s later the reader has the value ${read.doc().value}, after ${messageCount} messages`,
    );
  },

  stale() {
    const base = Automerge.from({ value: 0 });
    const changeValue = (/** @type {number} */ value) =>
      Automerge.change(Automerge.clone(base), (doc) => (doc.value = value));
    // The server saved a sync state that names a change, and then both peers lost that change.
    const staleState = {
      ...Automerge.initSyncState(),
      sharedHeads: Automerge.getHeads(changeValue(1)),
    };
    const backend = {
      doc: Automerge.clone(base),
      state: Automerge.decodeSyncState(Automerge.encodeSyncState(staleState)),
    };
    const client = { doc: changeValue(2), state: Automerge.initSyncState() };
    let messageCount = 0;
    for (let turn = 0; turn < 1000; turn++) {
      const [from, to] = turn % 2 === 0 ? [backend, client] : [client, backend];
      const [state, message] = Automerge.generateSyncMessage(from.doc, from.state);
      from.state = state;
      if (!message) continue;
      [to.doc, to.state] = Automerge.receiveSyncMessage(to.doc, to.state, message);
      messageCount++;
    }
    console.log(
      `the server has the value ${backend.doc.value}, not 2, after ${messageCount} messages in 1000 turns`,
    );
  },
};

const reproduce = REPRODUCTIONS[process.argv[2]];
if (!reproduce) throw new Error(`expected one of ${Object.keys(REPRODUCTIONS).join(", ")}`);
await reproduce();
process.exit(0);
