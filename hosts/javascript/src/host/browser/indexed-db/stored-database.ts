/**
 * A database of `fake-indexeddb` as a cache of the device's key-value store. A commit is one batch,
 * so a crash keeps a prefix of the commits of all databases, as Chromium's LevelDB does.
 */

import { Database, Index, type Key, type KeyPath, ObjectStore } from "fake-indexeddb:internals";

import { decodeRecord, encodeKey, encodeRecord } from "./encoding.js";

export type Batch = Map<string, string | undefined>;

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

/** The key of a record is `prefix` and its encoded key. The key generator is at `prefix` itself. */
class StoreCache {
  isLoaded: boolean;
  /** The keys on the disk that other realms have written since this one read them. */
  readonly staleKeys = new Set<string>();
  /** By their key on the disk, the keys that the running transaction has changed. */
  readonly changedKeys = new Map<string, Key>();
  /** By their key on the disk, the keys that may have a record in memory. */
  readonly #knownKeys = new Map<string, Key>();
  #isTracking = true;

  constructor(
    readonly store: ObjectStore,
    readonly id: number,
    readonly prefix: string,
    isNew: boolean,
  ) {
    this.isLoaded = isNew;
    const { records } = store;
    const original = Object.getPrototypeOf(records) as typeof records;
    const trackRecords = <Records extends { key: Key }[]>(changed: Records): Records => {
      for (const { key } of this.#isTracking ? changed : []) {
        this.changedKeys.set(prefix + encodeKey(key), key);
      }
      return changed;
    };
    records.put = (record, noOverwrite) => {
      trackRecords([record]);
      return original.put.call(records, record, noOverwrite);
    };
    records.delete = (range) => trackRecords(original.delete.call(records, range));
    records.clear = () => trackRecords(original.clear.call(records));
  }

  /** Makes the records equal to those on the disk. The caller has the store's lock. */
  refreshRecords(): void {
    const entries: [string, string | undefined][] = this.isLoaded
      ? Array.from(this.staleKeys, (key) => [key, syncsimHost.readValue(key)])
      : syncsimHost.scanValues(this.prefix);
    this.#isTracking = false;
    if (!this.isLoaded) this.store.clear();
    // All old records go first, so that no unique index sees an old and a new one together.
    for (const [diskKey] of this.isLoaded ? entries : []) {
      const key = this.#knownKeys.get(diskKey);
      if (key !== undefined) this.store.deleteRecord(key);
      this.#knownKeys.delete(diskKey);
    }
    for (const [diskKey, text] of entries) if (text !== undefined) this.#loadEntry(diskKey, text);
    this.#isTracking = this.isLoaded = true;
    this.staleKeys.clear();
  }

  async addChanges(batch: Batch): Promise<void> {
    const { records, keyGenerator } = this.store;
    if (keyGenerator && this.changedKeys.size > 0) batch.set(this.prefix, `${keyGenerator.num}`);
    for (const [diskKey, key] of this.changedKeys) {
      const record = records.get(key);
      if (record) this.#knownKeys.set(diskKey, key);
      batch.set(diskKey, record && (await encodeRecord(record)));
    }
  }

  #loadEntry(diskKey: string, text: string): void {
    const { keyGenerator } = this.store;
    if (diskKey !== this.prefix) {
      this.#knownKeys.set(diskKey, this.store.storeRecord(decodeRecord(text), false));
    } else if (keyGenerator) {
      keyGenerator.num = Number(text);
    }
  }
}

export class StoredDatabase extends Database {
  /** The schema as it is on the disk. */
  schemaText: string | undefined;
  readonly #caches = new Map<ObjectStore, StoreCache>();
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

  readSchemaText(): string | undefined {
    return syncsimHost.readValue(getSchemaKey(this.name));
  }

  /** Returns the caches of the stores in `scope` that exist. */
  listCaches(scope: Iterable<string>): StoreCache[] {
    return [...scope].flatMap((name) => {
      const store = this.rawObjectStores.get(name);
      if (!store) return [];
      return this.#caches.get(store) ?? this.#addCache(store, ++this.#lastStoreId, true);
    });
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
    syncsimHost.writeBatch(batch);
  }

  #addCache(store: ObjectStore, id: number, isNew: boolean): StoreCache {
    const cache = new StoreCache(store, id, `${getRecordPrefix(this.name)}${id}/`, isNew);
    this.#caches.set(store, cache);
    return cache;
  }
}
