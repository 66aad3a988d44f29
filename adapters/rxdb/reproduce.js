// Reproduces a defect of RxDB without syncsim, in real Chromium: `node reproduce.js NAME`.
// The server listens on a loopback port of this process, and the page runs reproduce-page.js.

import { createServer } from "node:http";
import { createRequire } from "node:module";
import path from "node:path";
import { setTimeout as sleep } from "node:timers/promises";

import { buildSync } from "esbuild";
import { createRxDatabase } from "rxdb";
import { startWebsocketServer } from "rxdb/plugins/replication-websocket";
import { getRxStorageMemory } from "rxdb/plugins/storage-memory";

import { printPageResult } from "../chromium.js";

const RESPONSE_DELAY_MILLIS = 300;

const properties = { id: { type: "string", maxLength: 20 }, name: { type: "string" } };
const schema = { version: 0, primaryKey: "id", type: "object", properties, required: ["id"] };
const databaseOptions = { name: "backend", storage: getRxStorageMemory(), multiInstance: false };

/** Inserts a row as an earlier start of the server whose clock is a minute ahead. */
async function insertBeforeRollback() {
  /** @type {unknown} The CommonJS variant has its own module state, as another process does. */
  const earlierModule = createRequire(import.meta.url)("rxdb");
  const earlierRxdb = /** @type {typeof import("rxdb")} */ (earlierModule);
  const getTime = Date.now;
  Date.now = () => getTime() + 60_000;
  // Its later timestamps are at least this one.
  earlierRxdb.now();
  Date.now = getTime;
  const earlierDatabase = await earlierRxdb.createRxDatabase(databaseOptions);
  const collections = await earlierDatabase.addCollections({ rows: { schema } });
  await collections.rows.insert({ id: "1", name: "first" });
  await earlierDatabase.close();
}

if (process.argv[2] === "server_clock_rollback") await insertBeforeRollback();
const database = await createRxDatabase(databaseOptions);
/** @type {{ rows: import("rxdb").RxCollection<{ id: string, name: string }> }} */
const { rows } = await database.addCollections({ rows: { schema } });
const entryPoints = [path.join(import.meta.dirname, "reproduce-page.js")];
const [script] = buildSync({
  entryPoints,
  bundle: true,
  format: "esm",
  write: false,
  logLevel: "error",
}).outputFiles;
const httpServer = createServer();
let refusesConnection = false;
const { server } = startWebsocketServer({
  database,
  server: httpServer,
  verifyClient() {
    const isAccepted = !refusesConnection;
    refusesConnection = false;
    return isAccepted;
  },
});
server.on("connection", (socket) => {
  const send = socket.send.bind(socket);
  socket.send = (/** @type {string} */ data) =>
    void setTimeout(() => send(data), RESPONSE_DELAY_MILLIS);
});

await printPageResult(httpServer, {
  "/page.js": () => script.text,
  "/schema": () => JSON.stringify(schema),
  "/names": async () => JSON.stringify((await rows.find().exec()).map((row) => row.name)),
  "/refuse-one-connection"() {
    refusesConnection = true;
    for (const socket of server.clients) socket.close();
  },
  async "/insert-around-reconnect"() {
    for (const name of ["first", "second"]) {
      await rows.insert({ id: name, name });
      await sleep(1000);
    }
    for (const socket of server.clients) socket.close();
    await rows.insert({ id: "third", name: "third" });
  },
  async "/insert-while-disconnected"() {
    for (const socket of server.clients) socket.close();
    await rows.insert({ id: "2", name: "second" });
  },
  "/drop-next-response"() {
    for (const socket of server.clients) socket.send = () => socket.terminate();
  },
});
