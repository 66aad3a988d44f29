/** Keeps an object store of `fake-indexeddb` equal to its records on the disk, and tracks its changes. */

import {
  type Key,
  type ObjectStore,
  RecordStore,
  type StoredRecord,
} from "fake-indexeddb:internals";

import type { RecordBatch } from "./encoding.js";

interface Change {
  key: Key;
  /** The record before the transaction, and the current one. */
  oldRecord: StoredRecord | undefined;
  record: StoredRecord | undefined;
}

/** Reports the changes of a store's records. Those of an index have no `cache`. */
export function patchRecordStores(): void {
  const { prototype } = RecordStore;
  const put = Reflect.get(prototype, "put");
  prototype.put = function (record, noOverwrite) {
    const oldRecord = put.call(this, record, noOverwrite);
    this.cache?.recordChange(record.key, oldRecord, record);
    return oldRecord;
  };
  for (const name of ["delete", "clear"] as const) {
    const removeRecords = Reflect.get(prototype, name);
    prototype[name] = function (this: RecordStore, range?: unknown) {
      const records = removeRecords.call(this, range);
      for (const record of records) this.cache?.recordChange(record.key, record, undefined);
      return records;
    };
  }
}

/** The key of a record is `prefix` and its encoded key. The key generator is at `prefix` itself. */
export class StoreCache {
  isLoaded: boolean;
  /** The keys on the disk that other realms have written since this one read them. */
  readonly staleKeys = new Set<string>();
  /** What the running transaction has changed, by the key on the disk. */
  readonly #changes = new Map<string, Change>();
  /** By their key on the disk, the keys that may have a record in memory. */
  readonly #knownKeys = new Map<string, Key>();
  /** The state of the key generator before the running transaction. */
  #oldGeneratorText = "0";
  #isTracking = true;

  constructor(
    readonly store: ObjectStore,
    readonly id: number,
    readonly prefix: string,
    isNew: boolean,
  ) {
    this.isLoaded = isNew;
    store.records.cache = this;
  }

  /** Makes the records equal to those on the disk. The caller has the store's lock. */
  refreshRecords(): void {
    if (!this.isLoaded || this.staleKeys.size > 0) this.#loadRecords();
    this.#oldGeneratorText = `${this.store.keyGenerator?.num ?? 0}`;
  }

  recordChange(key: Key, oldRecord: StoredRecord | undefined, record: StoredRecord | undefined) {
    if (!this.#isTracking) return;
    const diskKey = this.prefix + syncsimHost.encodeKey(key);
    const change = this.#changes.get(diskKey);
    if (change) change.record = record;
    else this.#changes.set(diskKey, { key, oldRecord, record });
  }

  addChanges(batch: RecordBatch): void {
    const { keyGenerator } = this.store;
    if (keyGenerator && this.#changes.size > 0) batch.set(this.prefix, `${keyGenerator.num}`);
    for (const [diskKey, { key, record }] of this.#changes) {
      if (record) this.#knownKeys.set(diskKey, key);
      batch.set(diskKey, record);
    }
  }

  /** Adds the writes that undo those of `addChanges`. */
  addOldRecords(batch: RecordBatch): void {
    if (this.store.keyGenerator && this.#changes.size > 0)
      batch.set(this.prefix, this.#oldGeneratorText);
    for (const [diskKey, { oldRecord }] of this.#changes) batch.set(diskKey, oldRecord);
  }

  /** The library's rollback does not undo what an explicit key has done to the key generator. */
  restoreKeyGenerator(): void {
    const { keyGenerator } = this.store;
    if (keyGenerator) keyGenerator.num = Number(this.#oldGeneratorText);
  }

  /** Call it at the end of a transaction. */
  discardChanges(): void {
    if (this.#changes.size > 0) this.#changes.clear();
  }

  #loadRecords(): void {
    const entries: [string, string | undefined][] = this.isLoaded
      ? Array.from(this.staleKeys, (key) => [key, syncsimHost.readValue(key)])
      : syncsimHost.scanValues(this.prefix);
    // Decoding may meet a storage error, which must leave the store as it is.
    const records = entries.map(([diskKey, text]) =>
      text === undefined || diskKey === this.prefix ? text : syncsimHost.decodeRecord(text),
    );
    this.#isTracking = false;
    if (!this.isLoaded) this.store.clear();
    // All old records go first, so that no unique index sees an old and a new one together.
    for (const [diskKey] of this.isLoaded ? entries : []) {
      const key = this.#knownKeys.get(diskKey);
      if (key !== undefined) this.store.deleteRecord(key);
      this.#knownKeys.delete(diskKey);
    }
    entries.forEach(([diskKey], index) => this.#loadEntry(diskKey, records[index]));
    this.#isTracking = this.isLoaded = true;
    this.staleKeys.clear();
  }

  /** A text is the state of the key generator. */
  #loadEntry(diskKey: string, record: StoredRecord | string | undefined): void {
    const { keyGenerator } = this.store;
    if (typeof record === "object") {
      this.#knownKeys.set(diskKey, this.store.storeRecord(record, false));
    } else if (keyGenerator && record !== undefined) {
      keyGenerator.num = Number(record);
    }
  }
}
