/** Makes a transaction of `fake-indexeddb` wait for its stores' locks and commit to the disk. */

import { IDBTransaction, type TransactionState } from "fake-indexeddb:internals";

import type { LockRequest } from "../lock-table.js";
import type { Batch, RecordBatch } from "./encoding.js";
import type { StoreCache } from "./store-cache.js";
import type { StoredDatabase } from "./stored-database.js";

const { locks, queueTask, realm } = syncsimHost;
const { runtime } = realm;

/** It is true while `objectStore` runs, which needs no active transaction. */
let isLookup = false;

function listLibraryMethods(prototype: IDBTransaction) {
  return {
    abort: Reflect.get(prototype, "_abort"),
    markFinished: Reflect.get(prototype, "_markFinished"),
    objectStore: Reflect.get(prototype, "objectStore"),
    start: Reflect.get(prototype, "_start"),
  };
}

export function patchTransactions(): void {
  const { prototype } = IDBTransaction;
  const original = (TransactionDriver.original = listLibraryMethods(prototype));
  Object.defineProperty(prototype, "_state", {
    get(this: IDBTransaction): TransactionState {
      return this._driver?.getState() ?? "active";
    },
    set(this: IDBTransaction, state: TransactionState) {
      this._driver?.setState(state);
    },
  });
  prototype.objectStore = function (name) {
    if (arguments.length === 0) throw new TypeError("objectStore needs the name of a store");
    const text = String(name);
    isLookup = true;
    try {
      return original.objectStore.call(this, text);
    } finally {
      isLookup = false;
    }
  };
  prototype._start = function () {
    this._driver?.runNextRequest();
  };
  // The library aborts again if a listener of a request's error has aborted.
  prototype._abort = function (errorName) {
    if (this._state === "finished") return;
    original.abort.call(this, errorName);
    this._driver?.restoreKeyGenerators();
  };
  prototype._markFinished = function () {
    this._driver?.finish();
  };
}

export class TransactionDriver {
  /** The library's methods. Realms that share its classes patch them once, so a variable could not keep these. */
  declare static original: ReturnType<typeof listLibraryMethods>;

  readonly #transaction: IDBTransaction;
  readonly #database: StoredDatabase;
  readonly #lock: LockRequest;
  readonly #onFinish: () => void;
  #state: TransactionState = "active";
  /** The task in which `#state` was last set. */
  #activeTask = runtime.totalTaskCount;
  readonly #creationTask = runtime.totalTaskCount;
  readonly #creationCallCount = syncsimHost.getListenerCallCount();
  /** Those of its stores, from the grant of their locks. */
  #caches: StoreCache[] = [];

  /** `onFinish` runs when the transaction has released its locks. */
  constructor(transaction: IDBTransaction, onFinish: () => void) {
    this.#transaction = transaction;
    this.#database = transaction.db._rawDatabase;
    this.#onFinish = onFinish;
    transaction._driver = this;
    const names: string[] = [];
    for (const store of transaction._scope) names.push(this.#database.getLockName(store));
    const mode = transaction.mode === "readonly" ? "shared" : "exclusive";
    const begin = realm.lifetime.guardCallback(() =>
      syncsimHost.runWithEmptyStack(() => this.#begin()),
    );
    this.#lock = locks.requestLock(names, mode, () =>
      realm.completionDelays.delayOrderedCallback("IndexedDB", begin),
    );
  }

  /**
   * The library leaves a transaction active until it ends, and a browser only until its task does. One
   * that a listener has created is inactive in the next listener of the same event.
   */
  getState(): TransactionState {
    const state = this.#state;
    if (isLookup && state !== "finished") return "active";
    if (state !== "active") return state;
    if (this.#activeTask !== runtime.totalTaskCount) return "inactive";
    const isNew = this.#activeTask === this.#creationTask && !this.#isUpgrade();
    return isNew && this.#creationCallCount !== syncsimHost.getListenerCallCount()
      ? "inactive"
      : state;
  }

  setState(state: TransactionState): void {
    this.#state = state;
    this.#activeTask = runtime.totalTaskCount;
  }

  runNextRequest(): void {
    const transaction = this.#transaction;
    if (this.#isFinished()) return;
    // A store that an upgrade has just created gets its cache before its first record.
    if (this.#isUpgrade()) this.#caches = this.#database.listCaches(transaction._scope);
    const hasRequest = transaction._requests.some(({ request }) => request.readyState !== "done");
    if (hasRequest || transaction.mode === "readonly")
      return TransactionDriver.original.start.call(transaction);
    this.setState("committing");
    const records: RecordBatch = new Map();
    for (const cache of this.#caches) cache.addChanges(records);
    syncsimHost.encodeBatch(records, (batch) => this.#commit(batch));
  }

  restoreKeyGenerators(): void {
    for (const cache of this.#caches) cache.restoreKeyGenerator();
  }

  finish(): void {
    // The library lists only upgrades in its database, and removes them here.
    if (this.#isUpgrade()) TransactionDriver.original.markFinished.call(this.#transaction);
    else this.setState("finished");
    if (this.#transaction.mode !== "readonly") {
      for (const cache of this.#caches) cache.discardChanges();
    }
    locks.releaseLock(this.#lock);
    this.#onFinish();
  }

  #isFinished(): boolean {
    return this.#state === "finished";
  }

  #isUpgrade(): boolean {
    return this.#transaction.mode === "versionchange";
  }

  /** Chromium syncs an upgrade, which has no option for its durability. */
  #isStrict(): boolean {
    return this.#transaction.durability === "strict" || this.#isUpgrade();
  }

  #abort(error: unknown): void {
    if (!(error instanceof DOMException)) throw error;
    this.#transaction._abort(error.name);
  }

  #begin(): void {
    if (this.#isFinished()) return;
    const caches = this.#isUpgrade()
      ? this.#database.listAllCaches()
      : this.#database.listCaches(this.#transaction._scope);
    try {
      syncsimHost.syncAbandonedCommits();
      for (const cache of caches) cache.refreshRecords();
    } catch (error) {
      return this.#abort(error);
    }
    this.#caches = caches;
    this.runNextRequest();
  }

  /** A strict commit syncs the files of its own records before it refers to them. */
  #commit(batch: Batch): void {
    if (this.#isFinished()) return;
    let fileNames: string[];
    try {
      fileNames = syncsimHost.files.createFiles(batch);
    } catch (error) {
      return this.#abort(error);
    }
    if (!this.#isStrict() || fileNames.length === 0) return this.#writeBatch(batch);
    syncsimHost.syncFiles(fileNames, (error) =>
      error ? this.#abort(error) : this.#writeBatch(batch),
    );
  }

  #writeBatch(batch: Batch): void {
    if (this.#isFinished()) return;
    let replacedRecords: Map<string, string>;
    try {
      const schemaText = this.#isUpgrade() ? this.#database.addSchemaChange(batch) : undefined;
      replacedRecords = syncsimHost.readReplacedRecords(batch);
      if (batch.size > 0) syncsimHost.writeBatch(batch);
      if (this.#isUpgrade()) this.#database.schemaText = schemaText;
    } catch (error) {
      return this.#abort(error);
    }
    if (!this.#isStrict() || batch.size === 0) {
      syncsimHost.files.removeFiles(replacedRecords.values());
      return queueTask(() => this.#complete());
    }
    syncsimHost.syncCommit((error) => {
      if (!error) {
        syncsimHost.files.removeFiles(replacedRecords.values());
        this.#complete();
      } else if (!this.#isFinished()) {
        this.#undoBatch(batch, replacedRecords, error);
      }
    });
  }

  #complete(): void {
    if (!this.#isFinished()) TransactionDriver.original.start.call(this.#transaction);
  }

  /** An aborted transaction has no effect, also if the failed sync has left its writes readable. */
  #undoBatch(batch: Batch, replacedRecords: Map<string, string>, syncError: DOMException): void {
    const records: RecordBatch = new Map();
    for (const cache of this.#caches) cache.addOldRecords(records);
    // These still refer to their files.
    for (const [key, text] of replacedRecords) records.set(key, text);
    syncsimHost.encodeBatch(records, (oldValues) => {
      if (this.#isFinished()) return;
      try {
        const isPresent = [...batch].every(([key, value]) => syncsimHost.readValue(key) === value);
        if (isPresent) syncsimHost.writeBatch(oldValues);
      } catch (error) {
        // As with LevelDB after two errors, the commit is then visible although it was aborted.
        if (!(error instanceof DOMException)) throw error;
      }
      this.#abort(syncError);
    });
  }
}
