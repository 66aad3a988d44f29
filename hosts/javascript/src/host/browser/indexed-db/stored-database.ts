/**
 * A database of `fake-indexeddb` as a cache of the device's key-value store. A commit is one batch,
 * so a crash keeps a prefix of the commits of all databases, as Chromium's LevelDB does.
 */

import {
  Database,
  type IDBTransaction,
  Index,
  type KeyPath,
  ObjectStore,
} from "fake-indexeddb:internals";

import type { Batch } from "./encoding.js";
import { StoreCache } from "./store-cache.js";

interface Schema {
  name: string;
  version: number;
  lastStoreId: number;
  stores: {
    id: number;
    name: string;
    keyPath: KeyPath | null;
    autoIncrement: boolean;
    indexes: { name: string; keyPath: KeyPath; multiEntry: boolean; unique: boolean }[];
  }[];
}

const SCHEMA_PREFIX = "schema/";
const getSchemaKey = (name: string) => SCHEMA_PREFIX + JSON.stringify(name);
const getRecordPrefix = (name: string) => `records/${JSON.stringify(name)}/`;

function addDeletions(batch: Batch, prefix: string): void {
  for (const [key] of syncsimHost.scanValues(prefix)) batch.set(key, undefined);
}

export class StoredDatabase extends Database {
  /** The schema as it is on the disk. */
  schemaText: string | undefined;
  /** The transactions that have not finished. The library's own list takes linear time for each. */
  readonly openTransactions = new Set<IDBTransaction>();
  readonly #caches = new Map<ObjectStore, StoreCache>();
  readonly #lockNames = new Map<string, string>();
  #lastStoreId = 0;

  /** Reads the schema of `name`. A database that does not exist has the version 0. */
  constructor(name: string) {
    super(name, 0);
    this.schemaText = this.readSchemaText();
    if (this.schemaText === undefined) return;
    const schema = JSON.parse(this.schemaText) as Schema;
    this.version = schema.version;
    this.#lastStoreId = schema.lastStoreId;
    for (const { id, name, keyPath, autoIncrement, indexes } of schema.stores) {
      const store = new ObjectStore(this, name, keyPath, autoIncrement);
      this.rawObjectStores.set(name, store);
      this.#addCache(store, id, false);
      for (const { name, keyPath, multiEntry, unique } of indexes) {
        const index = new Index(store, name, keyPath, multiEntry, unique);
        index.initialized = true;
        store.rawIndexes.set(name, index);
      }
    }
  }

  static listSchemas(): Schema[] {
    return syncsimHost.scanValues(SCHEMA_PREFIX).map(([, text]) => JSON.parse(text) as Schema);
  }

  /** The device's locks schedule the transactions instead. */
  override processTransactions(): void {
    return undefined;
  }

  getLockName(storeName: string): string {
    let name = this.#lockNames.get(storeName);
    name ??= JSON.stringify(["IndexedDB store", this.name, storeName]);
    this.#lockNames.set(storeName, name);
    return name;
  }

  readSchemaText(): string | undefined {
    return syncsimHost.readValue(getSchemaKey(this.name));
  }

  /** Returns the caches of the stores in `scope` that exist. */
  listCaches(scope: Iterable<string>): StoreCache[] {
    const caches: StoreCache[] = [];
    for (const name of scope) {
      const store = this.rawObjectStores.get(name);
      if (store)
        caches.push(this.#caches.get(store) ?? this.#addCache(store, ++this.#lastStoreId, true));
    }
    return caches;
  }

  /** Also returns those of the stores that the running upgrade has deleted, whose requests still run. */
  listAllCaches(): StoreCache[] {
    this.listCaches(this.rawObjectStores.keys());
    return [...this.#caches.values()];
  }

  invalidateKey(key: string): void {
    for (const cache of this.#caches.values()) {
      if (cache.isLoaded && key.startsWith(cache.prefix)) cache.staleKeys.add(key);
    }
  }

  invalidateStores(): void {
    for (const cache of this.#caches.values()) cache.isLoaded = false;
  }

  /** Adds the result of an upgrade to `batch`, and returns the new `schemaText`. */
  addSchemaChange(batch: Batch): string {
    const caches = this.listCaches(this.rawObjectStores.keys());
    for (const cache of this.#caches.values()) {
      if (!caches.includes(cache)) addDeletions(batch, cache.prefix);
    }
    const stores = caches.map(({ id, store: { name, keyPath, autoIncrement, rawIndexes } }) => {
      const indexes = Array.from(rawIndexes.values(), ({ name, keyPath, multiEntry, unique }) => ({
        name,
        keyPath,
        multiEntry,
        unique,
      }));
      return { id, name, keyPath, autoIncrement, indexes };
    });
    const { name, version } = this;
    const schema: Schema = { name, version, lastStoreId: this.#lastStoreId, stores };
    const text = JSON.stringify(schema);
    batch.set(getSchemaKey(name), text);
    return text;
  }

  deleteFromDisk(): void {
    const batch: Batch = new Map([[getSchemaKey(this.name), undefined]]);
    addDeletions(batch, getRecordPrefix(this.name));
    const replacedRecords = syncsimHost.readReplacedRecords(batch);
    syncsimHost.writeBatch(batch);
    syncsimHost.files.removeFiles(replacedRecords.values());
  }

  #addCache(store: ObjectStore, id: number, isNew: boolean): StoreCache {
    const cache = new StoreCache(store, id, `${getRecordPrefix(this.name)}${id}/`, isNew);
    this.#caches.set(store, cache);
    return cache;
  }
}
