// The page of reproduce.js. Its query names the defect, and each of its frames stands for a tab.

import * as Evolu from "@evolu/common";
import { createWasmSqliteDriver, evoluWebDeps } from "@evolu/web";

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
    const runWorker = async (/** @type {string} */ query) => {
      const worker = new Worker(`/page.js?${query}`, { type: "module" });
      /** @type {MessageEvent<string>} */
      const { data } = await new Promise((resolve) => (worker.onmessage = resolve));
      worker.terminate();
      await sleep(3000);
      return data;
    };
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
