// The page of reproduce.js. Its query names the defect, and each of its frames stands for a tab.

import * as Evolu from "@evolu/common";
import * as Protocol from "@evolu/common/local-first";
import { createWasmSqliteDriver, evoluWebDeps } from "@evolu/web";

const NO_ANSWER = "no answer in 60 s";
const OWNER_ID = Evolu.createAppOwner(Evolu.OwnerSecret.orThrow(new Uint8Array(32))).id;
const PAGE_BYTES = 8192;

const sleep = (/** @type {number} */ millis) =>
  new Promise((resolve) => setTimeout(resolve, millis));

/** Opens the database `name` in a new frame. @param {string} name */
async function openTab(name) {
  const frame = Object.assign(document.createElement("iframe"), { src: `/?tab#${name}` });
  await new Promise((resolve) => (document.body.appendChild(frame).onload = resolve));
  return frame;
}

/** @param {HTMLIFrameElement} frame @returns {Promise<string>} */
function insertRow(frame) {
  const inserted = new Promise((resolve) => addEventListener("message", () => resolve("stored")));
  frame.contentWindow?.postMessage("insert");
  return Promise.race([inserted.then(String), sleep(20_000).then(() => "no answer")]);
}

/** Returns the number of files in SQLite's pool for the database `name`. @param {string} name */
async function countPoolFiles(name) {
  const root = await navigator.storage.getDirectory();
  const pool = await root
    .getDirectoryHandle(`.${name}`)
    .then((parent) => parent.getDirectoryHandle(".opaque"))
    .catch(() => undefined);
  const names = [];
  for await (const fileName of pool?.keys() ?? []) names.push(fileName);
  return names.length;
}

async function openSqlite() {
  const driver = await createWasmSqliteDriver(Evolu.SimpleName.orThrow("journal"));
  return (/** @type {string} */ text) =>
    driver.exec({ sql: /** @type {Evolu.SafeSql} */ (text), parameters: [] }, false);
}

/** Ends a worker after its first message, and returns that. @param {string} query */
async function runWorker(query) {
  const worker = new Worker(`/page.js?${query}`, { type: "module" });
  /** @type {Promise<MessageEvent<string>>} */
  const message = new Promise((resolve) => (worker.onmessage = resolve));
  const { data } = await Promise.race([message, sleep(60_000).then(() => ({ data: NO_ANSWER }))]);
  worker.terminate();
  await sleep(3000);
  return data;
}

/** Opens Evolu's skip list of timestamps, in the database that the URL's fragment names. */
async function openTimestampStorage() {
  const name = Evolu.SimpleName.orThrow(`timestamps${location.hash.slice(1)}`);
  const openDatabase = Evolu.createSqlite({ createSqliteDriver: createWasmSqliteDriver });
  const deps = {
    sqlite: Evolu.getOrThrow(await openDatabase(name)),
    random: Evolu.createRandomWithSeed(name),
  };
  const storage = Protocol.createBaseSqliteStorage(deps)({
    onStorageError: console.error,
    isOwnerWithinQuota: () => true,
  });
  return { ...deps, storage: /** @type {Protocol.Storage & typeof storage} */ (storage) };
}

/** @type {Record<string, () => Promise<string | undefined>>} */
const DEFECTS = {
  async leader_change() {
    const leader = await openTab("rows");
    await insertRow(leader);
    const follower = await openTab("rows");
    const before = await insertRow(follower);
    leader.remove();
    await sleep(5000);
    return `second tab: ${before} before the first closes; expected stored after it, got ${await insertRow(follower)}`;
  },
  async interrupted_start() {
    for (let attempt = 0; attempt < 100; attempt++) {
      const name = `rows${attempt}`;
      const tab = await openTab(name);
      const root = await navigator.storage.getDirectory();
      while (!(await root.getDirectoryHandle(`.${name}`).catch(() => undefined)));
      await sleep(attempt % 5);
      tab.remove();
      await sleep(500);
      if ((await countPoolFiles(name)) !== 1) continue;
      return `a start that ended after one file: expected stored, got ${await insertRow(await openTab(name))}`;
    }
    return "no start ended after exactly one file";
  },
  async hot_journal() {
    await runWorker("uncommitted_writer");
    return `after a worker ended in a transaction: expected 0 changed rows, got ${await runWorker("reader")}`;
  },
  async uncommitted_writer() {
    const execute = await openSqlite();
    execute("create table item (value); pragma cache_size = 2");
    for (let count = 0; count < 50; count++) execute("insert into item values (zeroblob(4000))");
    // The small cache makes SQLite write pages before the commit, as the commit itself does.
    execute("begin; update item set value = randomblob(4000)");
    postMessage("");
    return undefined;
  },
  async reader() {
    const { rows } = (await openSqlite())("select 1 from item where value != zeroblob(4000)");
    postMessage(String(rows.length));
    return undefined;
  },
  async endless_query() {
    for (let pageCount = 6; pageCount < 20; pageCount++) {
      await runWorker(`interrupted_commit#${pageCount}`);
      if ((await runWorker(`sync_request#${pageCount}`)) !== NO_ANSWER) continue;
      return `after ${pageCount} pages of a commit: expected a sync request, got ${NO_ANSWER}`;
    }
    return "every query has ended";
  },
  async interrupted_commit() {
    const { sqlite, storage } = await openTimestampStorage();
    Protocol.createBaseSqliteStorageTables({ sqlite });
    /** @param {number} index @param {Protocol.StorageInsertTimestampStrategy} strategy */
    function insertTimestamp(index, strategy) {
      const timestamp = Protocol.createTimestamp({ millis: Protocol.Millis.orThrow(index) });
      const bytes = Protocol.timestampToTimestampBytes(timestamp);
      storage.insertTimestamp(Evolu.ownerIdToOwnerIdBytes(OWNER_ID), bytes, strategy);
    }
    sqlite.transaction(() => {
      for (let index = 0; index <= 800; index += 2) insertTimestamp(index, "append");
      // These split the full pages, so that the next transaction does not extend the file.
      for (let index = 3; index < 800; index += 20) insertTimestamp(index, "insert");
      return Evolu.ok();
    });
    // Like a tab that closes during a commit, this worker writes only the first pages of the database.
    let remainingCount = Number(location.hash.slice(1));
    /** @type {unknown} */
    const handleClass = Reflect.get(self, "FileSystemSyncAccessHandle");
    const { prototype } =
      /** @type {{ prototype: { write: (data: Uint8Array, options: { at: number }) => number } }} */ (
        handleClass
      );
    const { write } = prototype;
    prototype.write = function (data, options) {
      if (data.length === PAGE_BYTES && options.at % 4096 === 0 && remainingCount-- === 0) {
        postMessage("");
        for (;;);
      }
      return write.call(this, data, options);
    };
    sqlite.transaction(() => {
      for (let index = 1; index < 800; index += 20) insertTimestamp(index, "insert");
      return Evolu.ok();
    });
    postMessage("");
    return undefined;
  },
  async sync_request() {
    try {
      const createRequest = Protocol.createProtocolMessageForSync(await openTimestampStorage());
      postMessage(`${createRequest(OWNER_ID)?.length} bytes`);
    } catch (error) {
      postMessage(String(error));
    }
    return undefined;
  },
  tab() {
    const name = Evolu.SimpleName.orThrow(location.hash.slice(1));
    const schema = { row: { id: Evolu.id("Row"), name: Evolu.String } };
    const evolu = Evolu.createEvolu(evoluWebDeps)(schema, { name, transports: [] });
    const onComplete = () => parent.postMessage("stored");
    addEventListener("message", () => evolu.insert("row", { name: "first" }, { onComplete }));
    return Promise.resolve(undefined);
  },
};

const result = await DEFECTS[location.search.slice(1)]();
if (result) await fetch("/result", { method: "POST", body: result });
