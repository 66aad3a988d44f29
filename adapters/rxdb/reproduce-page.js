// The page of reproduce.js. Its query names the defect.

import { addRxPlugin, createRxDatabase } from "rxdb";
import { RxDBLeaderElectionPlugin } from "rxdb/plugins/leader-election";
import { replicateWithWebsocketServer } from "rxdb/plugins/replication-websocket";
import { getRxStorageDexie } from "rxdb/plugins/storage-dexie";

const sleep = (/** @type {number} */ millis) =>
  new Promise((resolve) => setTimeout(resolve, millis));
const report = (/** @type {string} */ body) => fetch("/result", { method: "POST", body });
const readBackend = async () => (await fetch("/names")).text();

addRxPlugin(RxDBLeaderElectionPlugin);
/** @type {unknown} */
const schemaJson = await (await fetch("/schema")).json();
const schema = /** @type {import("rxdb").RxJsonSchema<{ id: string, name: string }>} */ (
  schemaJson
);
/** @type {import("rxdb").RxDatabase<{ rows: import("rxdb").RxCollection<{ id: string, name: string }> }>} */
const database = await createRxDatabase({ name: "client", storage: getRxStorageDexie() });
await database.addCollections({ rows: { schema } });
const { rows } = database;
const options = {
  collection: rows,
  replicationIdentifier: "rows",
  url: `ws://${location.host}`,
  live: true,
};
if (location.search === "?after_rollback") await rows.insert({ id: "2", name: "second" });
await replicateWithWebsocketServer(options);
await sleep(2000);

async function patchDuringLostResponse() {
  await fetch("/drop-next-response");
  const row = await rows.insert({ id: "1", name: "first" });
  await sleep(500);
  await row.patch({ name: "second" });
}

async function compareAfterReconnect() {
  await sleep(40_000);
  const names = JSON.stringify((await rows.find().exec()).map((row) => row.name));
  return `client: expected ${await readBackend()}, got ${names}`;
}

/** @type {Record<string, () => Promise<string | undefined>>} */
const DEFECTS = {
  async error_event() {
    await fetch("/refuse-one-connection");
    await rows.insert({ id: "1", name: "first" });
    await sleep(30_000);
    return `backend: expected ["first"], got ${await readBackend()}`;
  },
  async stalled_push() {
    await patchDuringLostResponse();
    await sleep(30_000);
    return `backend: expected ["second"], got ${await readBackend()}`;
  },
  async own_write() {
    await patchDuringLostResponse();
    location.search = "after_reload";
    return undefined;
  },
  async after_reload() {
    return `client: expected second, got ${(await rows.findOne("1").exec(true)).name}`;
  },
  async lost_resync() {
    // A long transaction stands for a slow disk, so the second row waits in the queue of the pull.
    const request = indexedDB.open("rxdb-dexie-client--0--rows");
    await new Promise((resolve) => (request.onsuccess = resolve));
    const store = request.result.transaction("docs", "readwrite").objectStore("docs");
    const endMillis = Date.now() + 10_000;
    const extendTransaction = () => {
      if (Date.now() < endMillis) store.count().onsuccess = extendTransaction;
    };
    extendTransaction();
    await fetch("/insert-around-reconnect");
    return compareAfterReconnect();
  },
  async server_clock_rollback() {
    await fetch("/insert-while-disconnected");
    return compareAfterReconnect();
  },
  async clock_rollback() {
    // The clock is a minute ahead until the reload.
    const getTime = Date.now;
    Date.now = () => getTime() + 60_000;
    await rows.insert({ id: "1", name: "first" });
    await sleep(3000);
    location.search = "after_rollback";
    return undefined;
  },
  async after_rollback() {
    await sleep(30_000);
    return `backend: expected ["first","second"], got ${await readBackend()}`;
  },
  async two_tabs() {
    document.body.append(Object.assign(document.createElement("iframe"), { src: "/?second_tab" }));
    await sleep(5000);
    await rows.insert({ id: "1", name: "first" });
    await sleep(10_000);
    return `backend: expected ["second"], got ${await readBackend()}`;
  },
  async duplicate_row() {
    // Like another tab, a worker runs in parallel. This tab is busy for 20 ms at a time.
    new Worker("/page.js?reading_tab", { type: "module" });
    setInterval(() => {
      for (const end = performance.now() + 20; performance.now() < end;);
    });
    for (let id = 0; id < 100; id++)
      await sleep(100).then(() => rows.insert({ id: String(999 - id), name: "" }));
    return undefined;
  },
  async reading_tab() {
    for (let count = 0; count < 20_000; count++) {
      // A query that is not in the cache reads the storage, and then applies the changes of other tabs.
      const query = rows.find({ selector: { name: { $ne: String(count) } } });
      const ids = (await query.exec()).map(({ id }) => id);
      void sleep(50).then(async () => {
        const laterIds = (await query.exec()).map(({ id }) => id);
        if (new Set(laterIds).size < laterIds.length)
          await report(`expected distinct IDs, got ${laterIds.join()}`);
      });
      if (ids.length === 100) break;
    }
    return "every query has distinct IDs";
  },
  async lost_broadcast() {
    await rows.find().exec();
    const worker = new Worker("/page.js?closing_tab", { type: "module" });
    await new Promise((resolve) => (worker.onmessage = resolve));
    worker.terminate();
    await sleep(10_000);
    const storedRows = await rows.find({ selector: { name: "" } }).exec();
    return `cached query: expected ${storedRows.length} rows, got ${(await rows.find().exec()).length}`;
  },
  async closing_tab() {
    // Like a tab that closes during a commit, this worker runs nothing of RxDB after it.
    const put = Reflect.get(IDBObjectStore.prototype, "put");
    IDBObjectStore.prototype.put = function (/** @type {unknown} */ value) {
      this.transaction.oncomplete = () => {
        postMessage("committed");
        for (;;);
      };
      return put.call(this, value);
    };
    await rows.insert({ id: "1", name: "" });
    return undefined;
  },
  second_tab() {
    rows.insert$.subscribe(() => {
      // As when the user returns to this tab. It then replicates too, although it is not the leader.
      const showTab = () => document.dispatchEvent(new Event("visibilitychange"));
      void rows.findOne("1").incrementalPatch({ name: "second" }).then(showTab);
    });
    return Promise.resolve(undefined);
  },
};

const result = await DEFECTS[location.search.slice(1)]();
if (result) await report(result);
