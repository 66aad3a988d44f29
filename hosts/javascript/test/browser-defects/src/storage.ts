/** The features that keep their edits in OPFS, IndexedDB or `node.storage`. */

import type { ClientNode } from "syncsim";

export interface Feature {
  /** The IDs of the edits. */
  state: number[];
  applyEdit(id: number): Promise<unknown>;
}

/** It is longer than Linux's writeback. */
const WRITEBACK_MILLIS = 40_000;
/** It is longer than the delay of the first commit of `localStorage`. */
const FIRST_COMMIT_MILLIS = 12_000;
const LARGE_VALUE_BYTES = 66_000;
const SMALL_VALUE_BYTES = 64_000;

export const sleep = (millis: number) => new Promise((resolve) => setTimeout(resolve, millis));
export const parseState = (text: string | undefined) => JSON.parse(text || "[]") as number[];

/** Applies `saveEdit` to one edit at a time, and acknowledges each after `delayMillis`. */
function createFeature(
  node: ClientNode,
  state: number[],
  delayMillis: number,
  saveEdit: (id: number) => Promise<unknown>,
): Feature {
  let lastSave: Promise<unknown> = Promise.resolve();
  return {
    state,
    async applyEdit(id) {
      state.push(id);
      await (lastSave = lastSave.then(() => saveEdit(id)));
      await sleep(delayMillis);
      node.acknowledgeEdit(id, "local");
    },
  };
}

async function readAllFiles(): Promise<number[]> {
  const ids: number[] = [];
  for await (const file of (await navigator.storage.getDirectory()).values()) {
    if (file.kind !== "file") continue;
    const text = await (await file.getFile()).text();
    ids.push(...Array.from(text.matchAll(/<(\d+)>/g), ([, id]) => Number(id)));
  }
  return ids.sort((left, right) => left - right);
}

async function writeFile(name: string, ids: number[]): Promise<void> {
  const root = await navigator.storage.getDirectory();
  const stream = await (await root.getFileHandle(name, { create: true })).createWritable();
  await stream.write(ids.map((id) => `<${id}>`).join(""));
  await stream.close();
}

/** Each edit has its own file. The defect does not wait for the writeback. */
export async function startWritableStream(node: ClientNode, hasDefect: boolean): Promise<Feature> {
  const delayMillis = hasDefect ? 0 : WRITEBACK_MILLIS;
  return createFeature(node, await readAllFiles(), delayMillis, (id) => writeFile(`${id}`, [id]));
}

/** The defect replaces one file, and so puts all earlier edits at risk. */
export async function startReplacement(node: ClientNode, hasDefect: boolean): Promise<Feature> {
  const state = await readAllFiles();
  const saveEdit = (id: number) =>
    hasDefect ? writeFile("state", state) : writeFile(`${id}`, [id]);
  return createFeature(node, state, WRITEBACK_MILLIS, saveEdit);
}

/** A worker flushes a new file for each edit. The defect does not wait until its name is durable. */
export async function startNewFile(node: ClientNode, hasDefect: boolean): Promise<Feature> {
  const worker = new Worker(new URL("./flush-worker.ts", import.meta.url), { type: "module" });
  function saveEdit(id: number): Promise<unknown> {
    worker.postMessage(id);
    return new Promise((resolve) => (worker.onmessage = resolve));
  }
  return createFeature(node, await readAllFiles(), hasDefect ? 0 : WRITEBACK_MILLIS, saveEdit);
}

/** It waits for the first commit, but not for the writeback. */
export function startLocalStorage(node: ClientNode): Feature {
  const state = parseState(localStorage.getItem("state") ?? undefined);
  const saveEdit = () =>
    Promise.resolve(JSON.stringify(state)).then((text) => localStorage.setItem("state", text));
  return createFeature(node, state, FIRST_COMMIT_MILLIS, saveEdit);
}

export function waitForRequest<Value>(request: IDBRequest<Value>): Promise<Value> {
  return new Promise((resolve, reject) => {
    request.onsuccess = () => resolve(request.result);
    request.onerror = () => reject(request.error ?? new Error("the request has no error"));
  });
}

export function openDatabase(): Promise<IDBDatabase> {
  const request = indexedDB.open("state");
  request.onupgradeneeded = () => request.result.createObjectStore("records");
  return waitForRequest(request);
}

export function putRecord(
  database: IDBDatabase,
  key: IDBValidKey,
  value: unknown,
  durability: IDBTransactionDurability,
) {
  const transaction = database.transaction("records", "readwrite", { durability });
  transaction.objectStore("records").put(value, key);
  return new Promise((resolve) => (transaction.oncomplete = resolve));
}

interface StoredIds {
  ids: number[];
  attachment?: Blob | Uint8Array;
}

/** Skips the records that cannot be read. */
async function readAllRecords(database: IDBDatabase): Promise<number[]> {
  const openStore = () => database.transaction("records").objectStore("records");
  async function readIds(key: IDBValidKey): Promise<number[]> {
    const { ids, attachment } = (await waitForRequest(openStore().get(key))) as StoredIds;
    if (attachment instanceof Blob) await attachment.arrayBuffer();
    return ids;
  }
  const keys = await waitForRequest(openStore().getAllKeys());
  return (await Promise.all(keys.map((key) => readIds(key).catch(() => [])))).flat();
}

/** Each edit has a record with an attachment, whose commit a small strict one follows. */
async function startBarrier(
  node: ClientNode,
  attachment: StoredIds["attachment"],
  durability: IDBTransactionDurability,
): Promise<Feature> {
  const database = await openDatabase();
  return createFeature(node, await readAllRecords(database), 0, async (id) => {
    await putRecord(database, id, { ids: [id], attachment }, durability);
    await putRecord(database, "barrier", { ids: [] }, "strict");
  });
}

export const startLargeValue = (node: ClientNode, hasDefect: boolean) =>
  startBarrier(node, new Uint8Array(hasDefect ? LARGE_VALUE_BYTES : SMALL_VALUE_BYTES), "default");

export const startBlob = (node: ClientNode, hasDefect: boolean) =>
  startBarrier(node, new Blob(["content"]), hasDefect ? "default" : "strict");

/** The defect does not wait until Linux has written a default commit back. */
export async function startDefaultCommit(node: ClientNode, hasDefect: boolean): Promise<Feature> {
  const database = await openDatabase();
  return createFeature(node, await readAllRecords(database), hasDefect ? 31_000 : 36_000, (id) =>
    putRecord(database, id, { ids: [id] }, "default"),
  );
}

/** Each edit rewrites a record with a blob in an upgrade. The defect uses a default transaction. */
export async function startUpgrade(node: ClientNode, hasDefect: boolean): Promise<Feature> {
  const openVersion = async (version?: number, record?: StoredIds) => {
    const request = indexedDB.open("upgrades", version);
    request.onupgradeneeded = () => {
      if (record) request.transaction?.objectStore("records").put(record, 0);
      else request.result.createObjectStore("records");
    };
    return waitForRequest(request);
  };
  let database = await openVersion();
  const state = await readAllRecords(database);
  return createFeature(node, state, 0, async () => {
    const record = { ids: [...state], attachment: new Blob(["content"]) };
    if (hasDefect) return putRecord(database, 0, record, "default");
    database.close();
    return (database = await openVersion(database.version + 1, record));
  });
}

/** One large record has all edits. The defect overwrites it without a sync. */
export async function startOverwrite(node: ClientNode, hasDefect: boolean): Promise<Feature> {
  const database = await openDatabase();
  const ids = await readAllRecords(database);
  const record = { ids, attachment: new Uint8Array(LARGE_VALUE_BYTES) };
  const saveEdit = () => putRecord(database, "state", record, hasDefect ? "default" : "strict");
  return createFeature(node, ids, hasDefect ? WRITEBACK_MILLIS : 0, saveEdit);
}

/** It repeats each change of `node.storage` and `node.files` that throws. The defect ignores the error. */
export function startRetry(node: ClientNode, hasDefect: boolean): Feature {
  const { storage, files } = node;
  const state: number[] = [];
  async function saveEdit(id: number): Promise<void> {
    const text = JSON.stringify(state);
    try {
      files.append("scratch", text);
      files.setLength("scratch", 1);
      files.rename("scratch", "renamed");
      files.delete("renamed");
      storage.put("state", text);
      storage.syncBlocking();
    } catch {
      if (!hasDefect) await sleep(1000).then(() => saveEdit(id));
      else node.assertAlways("each change succeeds", false);
    }
  }
  return createFeature(node, state, 0, saveEdit);
}
