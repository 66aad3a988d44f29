import type { ClientNode } from "syncsim";

import { hasNewRows, type MergeRows, type Rows } from "./store.js";

export function createIndexedDbStore(node: ClientNode): MergeRows {
  const { defect } = node.options;
  let connection: Promise<IDBDatabase> | undefined;

  /** Without `version`, it opens the current one. */
  function openDatabase(version?: number): Promise<IDBDatabase> {
    return new Promise((resolve, reject) => {
      const request = indexedDB.open("rows", version);
      request.onblocked = () => node.assertSometimes("blocked", true);
      request.onerror = () => reject(request.error ?? new Error("no error"));
      request.onupgradeneeded = ({ oldVersion }) => {
        if (oldVersion === 0) request.result.createObjectStore("rows");
      };
      request.onsuccess = () => {
        const database = request.result;
        database.onclose = () => {
          node.assertSometimes("forced close", true);
          if (defect !== "ignores_close") connection = undefined;
        };
        database.onversionchange = () =>
          setTimeout(() => {
            database.close();
            connection = undefined;
          }, 10);
        resolve(database);
      };
    });
  }

  async function runTransaction(update: (stored: Rows) => Rows | undefined): Promise<Rows> {
    const database = await (connection ??= openDatabase().catch((error: unknown) => {
      connection = undefined;
      throw error;
    }));
    const durability = defect === "relaxed" ? "relaxed" : "strict";
    const transaction = database.transaction("rows", "readwrite", { durability });
    const request = transaction.objectStore("rows").get(0);
    return new Promise((resolve, reject) => {
      let rows: Rows = {};
      request.onsuccess = () => {
        const stored = (request.result ?? {}) as Rows;
        rows = update(stored) ?? stored;
        if (rows !== stored) transaction.objectStore("rows").put(rows, 0);
      };
      transaction.oncomplete = () => resolve(rows);
      transaction.onabort = () => {
        node.assertSometimes(String(transaction.error?.name), true);
        if (defect === "ignores_abort") resolve(rows);
        else reject(transaction.error ?? new Error("no error"));
      };
    });
  }

  // Each later tab upgrades the database, for which the others must close their connections.
  if (node.processName.endsWith("2")) openDatabase(2).catch(() => undefined);
  if (defect === "splits_transaction") {
    // A lock of this tab alone.
    let previous: Promise<unknown> = Promise.resolve();
    const mergeRows: MergeRows = async (rows) => {
      const stored = await runTransaction(() => undefined);
      await new Promise((resolve) => setTimeout(resolve, 20));
      return hasNewRows(stored, rows) ? runTransaction(() => ({ ...stored, ...rows })) : stored;
    };
    return (rows) =>
      (previous = previous.catch(() => undefined).then(() => mergeRows(rows))) as Promise<Rows>;
  }
  return (rows) =>
    runTransaction((stored) => (hasNewRows(stored, rows) ? { ...stored, ...rows } : undefined));
}
