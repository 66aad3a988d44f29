/** IndexedDB within one page. */

import { captureOutcome, type Probes, waitForEvent } from "./probe.js";

export function waitForRequest<Value>(request: IDBRequest<Value>): Promise<Value> {
  return new Promise((resolve, reject) => {
    request.onsuccess = () => resolve(request.result);
    request.onerror = () => reject(request.error ?? new Error("the request has no error"));
  });
}

/** Returns `complete`, or `abort` with the name of the error. */
export function waitForEnd(transaction: IDBTransaction): Promise<string> {
  return new Promise((resolve) => {
    transaction.oncomplete = () => resolve("complete");
    transaction.onabort = () => resolve(`abort ${String(transaction.error?.name)}`);
  });
}

type Upgrade = (database: IDBDatabase, transaction: IDBTransaction) => unknown;

const createItems: Upgrade = (database) => database.createObjectStore("items");

export function openDatabase(name: string, version = 1, upgrade = createItems) {
  const request = indexedDB.open(name, version);
  request.onupgradeneeded = () => upgrade(request.result, request.transaction as IDBTransaction);
  return waitForRequest(request);
}

export function writeItems(database: IDBDatabase, write: (store: IDBObjectStore) => unknown) {
  const transaction = database.transaction("items", "readwrite");
  write(transaction.objectStore("items"));
  return waitForEnd(transaction);
}

export const getItems = (database: IDBDatabase) =>
  database.transaction("items").objectStore("items");

/** Without a connection the simulation keeps nothing in memory, so the new one reads the disk. */
function reopenDatabase(database: IDBDatabase): Promise<IDBDatabase> {
  database.close();
  return openDatabase(database.name, database.version);
}

export const INDEXED_DB_PROBES: Probes = {
  async indexed_db_upgrade_reads_a_store_that_it_deletes() {
    const old = await openDatabase("migration");
    await writeItems(old, (store) => store.put("value", 1));
    old.close();
    let values: Promise<unknown> | undefined;
    await openDatabase("migration", 2, (database, transaction) => {
      values = waitForRequest(transaction.objectStore("items").getAll());
      database.deleteObjectStore("items");
    });
    return values;
  },
  async indexed_db_abort_restores_the_key_generator() {
    const database = await openDatabase("aborted generator", 1, (created) =>
      created.createObjectStore("items", { autoIncrement: true }),
    );
    await writeItems(
      database,
      (store) => (store.put("", 10).onsuccess = () => store.transaction.abort()),
    );
    await writeItems(database, (store) => store.put(""));
    return waitForRequest(getItems(database).getAllKeys());
  },
  async indexed_db_failed_request_keeps_the_key_generator() {
    const database = await openDatabase("failed generator", 1, (created) =>
      created
        .createObjectStore("items", { autoIncrement: true })
        .createIndex("name", "name", { unique: true }),
    );
    await writeItems(database, (store) => {
      store.put({ name: "first" });
      store.put({ name: "first" }, 10).onerror = (event) => event.preventDefault();
      store.put({ name: "second" });
    });
    return waitForRequest(getItems(database).getAllKeys());
  },
  async indexed_db_upgrade_replaces_an_index_and_renames_a_store() {
    const results: unknown[] = [];
    await openDatabase("replacements", 1, (database, transaction) => {
      const store = database.createObjectStore("new");
      store.createIndex("index", "first");
      results.push(store.index("index").keyPath);
      store.deleteIndex("index");
      results.push(captureOutcome(() => store.deleteIndex("index")));
      store.createIndex("index", "second");
      results.push(store.index("index").keyPath);
      database.deleteObjectStore(database.createObjectStore("old").name);
      store.name = "items";
      results.push(Array.from(transaction.objectStoreNames));
    });
    return Promise.all(results);
  },
  async indexed_db_converts_names_and_key_paths_to_strings() {
    const keyPath = [{ toString: () => "id" }] as string[];
    const database = await reopenDatabase(
      await openDatabase(7 as never, 1, (created) =>
        created.createObjectStore(8 as never, { keyPath }).createIndex(9 as never, keyPath),
      ),
    );
    const index = database.transaction("8").objectStore("8").index("9");
    return [database.name, index.objectStore.keyPath, index.name, index.keyPath];
  },
  async indexed_db_values_survive_reopening() {
    let database = await openDatabase("values");
    const cycle: Record<string, unknown> = { text: "\ud800é" };
    cycle.self = cycle;
    const value = {
      numbers: [-0, NaN, Infinity, 2n ** 70n, undefined],
      collections: [new Map([[1, new Set([new Date(5)])]]), /a/g],
      bytes: new Uint16Array([1, 2, 3]).subarray(1),
      blob: new Blob(["text"], { type: "text/plain" }),
      error: new RangeError("message"),
      cycle,
    };
    await writeItems(database, (store) => store.put(value, 1));
    database = await reopenDatabase(database);
    const copy = (await waitForRequest(getItems(database).get(1))) as typeof value;
    const [map, pattern] = copy.collections as [Map<number, Set<Date>>, RegExp];
    return [
      [copy.numbers.map(String), Object.is(copy.numbers[0], -0)],
      [[...(map.get(1) ?? [])].map((date) => date instanceof Date && date), String(pattern)],
      [[...copy.bytes], copy.bytes.byteOffset, copy.bytes instanceof Uint16Array],
      [
        copy.blob.type,
        await copy.blob.text(),
        copy.error instanceof RangeError,
        copy.error.message,
      ],
      [
        copy.cycle.self === copy.cycle,
        copy.cycle.text,
        Object.getPrototypeOf(copy) === Object.prototype,
      ],
    ];
  },
  async indexed_db_keys_keep_their_order() {
    let database = await openDatabase("keys");
    const keys = [[1, "a"], "1", new Uint8Array([1]), new Date(1), 1, -Infinity, [], [[]], 0, -0];
    await writeItems(database, (store) => keys.map((key, index) => store.put(index, key)));
    await writeItems(database, (store) => store.delete(IDBKeyRange.bound(1, new Date(0))));
    database = await reopenDatabase(database);
    return waitForRequest(getItems(database).getAll());
  },
  async indexed_db_indexes_and_key_generator_survive_reopening() {
    let database = await openDatabase("indexes", 1, (created) => {
      const store = created.createObjectStore("items", { keyPath: "id", autoIncrement: true });
      store.createIndex("name", "name", { unique: true });
      store.createIndex("tags", "tags", { multiEntry: true });
    });
    const addRows = (...names: string[]) =>
      writeItems(database, (store) => names.map((name) => store.add({ name, tags: [name, "x"] })));
    const outcomes = [await addRows("a", "b", "c")];
    await writeItems(database, (store) => store.delete(3));
    database = await reopenDatabase(database);
    outcomes.push(await addRows("d"), await addRows("e", "a"));
    return [outcomes, await waitForRequest(getItems(database).index("tags").getAllKeys("x"))];
  },
  async indexed_db_abort_undoes_all_requests() {
    const database = await openDatabase("abort");
    await writeItems(database, (store) => store.put("old", 1));
    const outcome = await writeItems(database, (store) => {
      store.clear();
      store.put("new", 2);
      store.add("conflict", 2).onerror = (event) => {
        event.preventDefault();
        store.transaction.abort();
      };
    });
    const cached = await waitForRequest(getItems(database).getAll());
    return [
      outcome,
      cached,
      await waitForRequest(getItems(await reopenDatabase(database)).getAll()),
    ];
  },
  async indexed_db_transaction_is_active_only_in_its_tasks() {
    const database = await openDatabase("activity");
    const first = database.transaction("items", "readwrite", { durability: "strict" });
    first.objectStore("items").put(1, 1);
    const second = database.transaction("items", "readwrite");
    await Promise.resolve();
    const request = second.objectStore("items").get(1);
    await waitForEnd(first);
    const late = await captureOutcome(() => second.objectStore("items").put(2, 2));
    const value: unknown = await waitForRequest(request);
    const key = await waitForRequest(second.objectStore("items").put(3, 3));
    return [first.durability, late, value, request.error, key, await waitForEnd(second)];
  },
  async indexed_db_upgrade_is_blocked_until_the_connection_closes() {
    const events: unknown[] = [];
    const old = await openDatabase("blocked");
    await writeItems(old, (store) => store.put("kept", 1));
    old.onversionchange = (event) => events.push([event.type, event.oldVersion, event.newVersion]);
    const request = indexedDB.open("blocked", 3);
    request.onupgradeneeded = (event) => {
      events.push([event.type, event.oldVersion]);
      Object.assign(request.transaction?.objectStore("items") ?? {}, { name: "renamed" });
      request.result.createObjectStore("items").put("added", 2);
    };
    events.push((await waitForEvent(request, "blocked")).type);
    await new Promise((resolve) => setTimeout(resolve, 20));
    events.push("close");
    old.close();
    const database = await reopenDatabase(await waitForRequest(request));
    const renamed = waitForRequest(database.transaction("renamed").objectStore("renamed").getAll());
    return [events, await renamed, await waitForRequest(getItems(database).getAll())];
  },
  async indexed_db_aborted_upgrade_keeps_the_old_version() {
    (await openDatabase("aborted upgrade", 2)).close();
    const upgrade = openDatabase("aborted upgrade", 3, (database, transaction) => {
      database.deleteObjectStore("items");
      transaction.abort();
    });
    const errors = [await captureOutcome(() => upgrade)];
    errors.push(await captureOutcome(() => openDatabase("aborted upgrade", 1)));
    const database = await waitForRequest(indexedDB.open("aborted upgrade"));
    return [errors, database.version, Array.from(database.objectStoreNames)];
  },
  async indexed_db_deletion_waits_for_pending_transactions() {
    const database = await openDatabase("deleted");
    database.onversionchange = () => database.close();
    const transaction = database.transaction("items", "readwrite", { durability: "strict" });
    transaction.objectStore("items").put(1, 1);
    const isListed = async () =>
      (await indexedDB.databases()).some(({ name }) => name === "deleted");
    const results: unknown[] = await Promise.all([
      waitForEnd(transaction),
      waitForRequest(indexedDB.deleteDatabase("deleted")),
    ]);
    results.push(await isListed());
    results.push(await waitForRequest(getItems(await openDatabase("deleted")).count()));
    return [results, await isListed()];
  },
  async indexed_db_exception_in_a_listener_is_reported_and_aborts() {
    const database = await openDatabase("exception");
    const report = waitForEvent<ErrorEvent>(globalThis, "error");
    addEventListener("error", (event) => event.preventDefault(), { once: true });
    const outcome = await writeItems(database, (store) => {
      store.put(1, 1).addEventListener("success", () => void JSON.parse("{"));
    });
    return [outcome, ((await report).error as Error).name];
  },
};
