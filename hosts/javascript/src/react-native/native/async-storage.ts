/**
 * The native modules of `@react-native-async-storage/async-storage` 2 and 3 on Android. Both keep a table of SQLite,
 * whose WAL is synced only at a checkpoint. journal/react-native.md has the sources.
 */

import { device, hostGlobals, runOnThread } from "../device.js";
import { Connection, createParentDirectories, SqliteError } from "../sqlite/connection.js";

const API = "AsyncStorage";
const DIRECTORY = "/data/databases";
/** Android's settings for a database with a WAL. */
const PRAGMAS = ["journal_mode = WAL", "synchronous = NORMAL", "wal_autocheckpoint = 100"];
/** The default limit of version 2 is 6 MiB. */
const MAX_PAGE_COUNT = 1536;
/** A larger row does not fit the cursor window of most devices. */
const MAX_VALUE_BYTES = 2 << 20;

type Entry = [key: string, value: string | null];
type Callback = (error?: { message: string } | null, result?: unknown) => void;

function isJsonObject(value: unknown): value is Record<string, unknown> {
  return typeof value === "object" && value !== null && !Array.isArray(value);
}

function mergeObjects(target: Record<string, unknown>, source: Record<string, unknown>): object {
  for (const [key, value] of Object.entries(source)) {
    const previous = target[key];
    if (isJsonObject(previous) && isJsonObject(value)) mergeObjects(previous, value);
    else target[key] = value;
  }
  return target;
}

function mergeJson(previous: string | null, text: string | null): string | null {
  if (previous === null || text === null) return text;
  const [target, source] = [previous, text].map((json): unknown => JSON.parse(json));
  if (!isJsonObject(target) || !isJsonObject(source))
    throw new Error("Value cannot be converted to JSONObject");
  return JSON.stringify(mergeObjects(target, source));
}

class Table {
  readonly #connection: Connection;

  constructor(path: string, pragmas: string[] = []) {
    createParentDirectories(path);
    const connection = (this.#connection = new Connection(path));
    try {
      for (const pragma of [...PRAGMAS, ...pragmas]) connection.query(`PRAGMA ${pragma}`);
      connection.query("CREATE TABLE IF NOT EXISTS entries (key TEXT PRIMARY KEY, value TEXT)");
    } catch (error) {
      connection.close();
      throw error;
    }
  }

  readValue(key: string): string | null {
    const [row] = this.#connection.query("SELECT value FROM entries WHERE key = ?", key);
    const value = (row?.[0] ?? null) as string | null;
    if (value !== null && hostGlobals.Buffer.byteLength(value) > MAX_VALUE_BYTES) {
      const advice = "split the value, because a read fails on most Android devices";
      device.rejectUnsupported(`a read of more than 2 MiB from the key "${key}" of ${API}`, advice);
    }
    return value;
  }

  readEntries(keys: string[]): Entry[] {
    return keys.map((key) => [key, this.readValue(key)]);
  }

  listKeys(): unknown[] {
    return this.#connection.query("SELECT key FROM entries").flat();
  }

  writeEntries(entries: Entry[], isMerge = false): void {
    this.#runTransaction(entries, ([key, value]) => {
      const merged = isMerge ? mergeJson(this.readValue(key), value) : value;
      this.#connection.query("INSERT OR REPLACE INTO entries VALUES (?, ?)", key, merged);
    });
  }

  removeKeys(keys: string[]): void {
    this.#runTransaction(keys, (key) =>
      this.#connection.query("DELETE FROM entries WHERE key = ?", key),
    );
  }

  clear(): void {
    this.#connection.query("DELETE FROM entries");
  }

  #runTransaction<Item>(items: Item[], applyItem: (item: Item) => void): void {
    const connection = this.#connection;
    connection.query("BEGIN IMMEDIATE");
    try {
      items.forEach(applyItem);
      connection.query("COMMIT");
    } finally {
      if (connection.isInTransaction()) connection.query("ROLLBACK");
    }
  }
}

/** The bridge copies the arguments during the call. */
function copyEntries(entries: Entry[]): Entry[] {
  return entries.map(([key, value]) => [key, value]);
}

let version2Table: Table | undefined;

/** Version 2 deletes a database that it fails to open, and tries once more. */
function openVersion2Table(): Table {
  const path = `${DIRECTORY}/RKStorage`;
  const openTable = () => new Table(path, [`max_page_count = ${MAX_PAGE_COUNT}`]);
  try {
    return openTable();
  } catch (error) {
    if (!(error instanceof SqliteError)) throw error;
    for (const suffix of ["", "-journal", "-shm", "-wal"])
      device.makeCall({ type: "remove_file", path: path + suffix });
    return openTable();
  }
}

/** Version 2 runs one operation at a time, in the order of the calls. */
function runSerially(callback: Callback, operation: (table: Table) => unknown): void {
  device.delayOrderedTask(API, () => {
    let outcome: Parameters<Callback>;
    try {
      const result = operation((version2Table ??= openVersion2Table()));
      outcome = result === undefined ? [] : [null, result];
    } catch (error) {
      outcome = [{ message: (error as Error).message }];
    }
    device.delayOrderedTask(`the result of ${API}`, () => callback(...outcome));
  });
}

function writeSerially(entries: Entry[], callback: Callback, isMerge: boolean): void {
  const copies = copyEntries(entries);
  runSerially(callback, (table) => {
    if (copies.flat().some((text) => typeof text !== "string")) throw new Error("Invalid Value");
    table.writeEntries(copies, isMerge);
  });
}

export const ASYNC_STORAGE_2_MODULE = {
  multiGet: ([...keys]: string[], callback: Callback): void =>
    runSerially(callback, (table) => table.readEntries(keys)),
  multiSet: (entries: Entry[], callback: Callback): void => writeSerially(entries, callback, false),
  multiMerge: (entries: Entry[], callback: Callback): void =>
    writeSerially(entries, callback, true),
  multiRemove: ([...keys]: string[], callback: Callback): void =>
    runSerially(callback, (table) => table.removeKeys(keys)),
  getAllKeys: (callback: Callback): void => runSerially(callback, (table) => table.listKeys()),
  clear: (callback: Callback): void => runSerially(callback, (table) => table.clear()),
};

const version3Tables = new Map<string, Table>();

/** Version 3 starts a coroutine for each call, so calls that are not awaited have no order. */
function runConcurrently<Value>(name: string | undefined, operation: (table: Table) => Value) {
  // The default storage continues the data of version 2.
  const path = `${DIRECTORY}/${name === undefined ? "RKStorage" : `async-storage/${name}`}`;
  return runOnThread(API, () => {
    try {
      const table = version3Tables.get(path) ?? new Table(path);
      version3Tables.set(path, table);
      return operation(table);
    } catch (error) {
      const type = name === undefined ? "LegacyStorageException" : "SqliteException";
      throw Object.assign(error as Error, { code: "AsyncStorageError", userInfo: { type } });
    }
  });
}

function writeConcurrently(name: string | undefined, entries: Entry[], isMerge = false) {
  const copies = copyEntries(entries);
  return runConcurrently(name, (table) => {
    if (copies.some(([key, value]) => typeof key !== "string" || typeof (value ?? "") !== "string"))
      throw new Error("a key or a value is not a string");
    table.writeEntries(copies, isMerge);
  });
}

export const ASYNC_STORAGE_3_MODULE = {
  getValues: (name: string, [...keys]: string[]): Promise<object[]> =>
    runConcurrently(name, (table) => keys.map((key) => ({ key, value: table.readValue(key) }))),
  setValues: (name: string, values: { key: string; value: string | null }[]): Promise<object[]> =>
    writeConcurrently(
      name,
      values.map(({ key, value }) => [key, value]),
    ).then(() => values),
  removeValues: (name: string, [...keys]: string[]): Promise<void> =>
    runConcurrently(name, (table) => table.removeKeys(keys)),
  getKeys: (name: string): Promise<unknown[]> => runConcurrently(name, (table) => table.listKeys()),
  clearStorage: (name: string): Promise<void> => runConcurrently(name, (table) => table.clear()),
  legacy_multiGet: ([...keys]: string[]): Promise<Entry[]> =>
    runConcurrently(undefined, (table) => table.readEntries(keys)),
  legacy_multiSet: (entries: Entry[]): Promise<void> => writeConcurrently(undefined, entries),
  legacy_multiMerge: (entries: Entry[]): Promise<void> =>
    writeConcurrently(undefined, entries, true),
  legacy_multiRemove: ([...keys]: string[]): Promise<void> =>
    runConcurrently(undefined, (table) => table.removeKeys(keys)),
  legacy_getAllKeys: (): Promise<unknown[]> =>
    runConcurrently(undefined, (table) => table.listKeys()),
  legacy_clear: (): Promise<void> => runConcurrently(undefined, (table) => table.clear()),
};
