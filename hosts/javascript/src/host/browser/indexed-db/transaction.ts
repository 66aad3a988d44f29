/** Makes a transaction of `fake-indexeddb` wait for its stores' locks and commit to the disk. */

import { IDBTransaction, type TransactionState } from "fake-indexeddb:internals";

import type { LockRequest } from "../lock-table.js";
import type { Batch, StoredDatabase } from "./stored-database.js";

const { locks, queueTask, realm } = syncsimHost;
const original = IDBTransaction.prototype;

/**
 * The library leaves a transaction active until it ends, and a browser only until its task does. One
 * that a listener has created is inactive in the next listener of the same event.
 */
function limitActivityToTask(transaction: IDBTransaction): void {
  let state = transaction._state;
  let activeTask = realm.runtime.totalTaskCount;
  const creationTask = transaction.mode === "versionchange" ? undefined : activeTask;
  const creationCallCount = syncsimHost.getListenerCallCount();
  const hasExpired = (): boolean =>
    activeTask !== realm.runtime.totalTaskCount ||
    (activeTask === creationTask && creationCallCount !== syncsimHost.getListenerCallCount());
  let isLookup = false;
  Object.defineProperty(transaction, "_state", {
    get(): TransactionState {
      if (isLookup && state !== "finished") return "active";
      return state === "active" && hasExpired() ? "inactive" : state;
    },
    set(value: TransactionState) {
      state = value;
      activeTask = realm.runtime.totalTaskCount;
    },
  });
  // A store can be looked up until the transaction has finished.
  transaction.objectStore = (name) => {
    isLookup = true;
    try {
      return original.objectStore.call(transaction, name);
    } finally {
      isLookup = false;
    }
  };
}

export class TransactionDriver {
  readonly #transaction: IDBTransaction;
  readonly #database: StoredDatabase;
  readonly #lock: LockRequest;
  #hasBegun = false;

  /** `onFinish` runs when the transaction has released its locks. */
  constructor(transaction: IDBTransaction, onFinish: () => void) {
    this.#transaction = transaction;
    this.#database = transaction.db._rawDatabase;
    limitActivityToTask(transaction);
    const names = Array.from(transaction._scope, (store) =>
      JSON.stringify(["IndexedDB store", this.#database.name, store]),
    );
    const mode = transaction.mode === "readonly" ? "shared" : "exclusive";
    this.#lock = locks.requestLock(names, mode, () =>
      syncsimHost.runWithEmptyStack(() => this.#begin()),
    );
    transaction._start = () => this.#runNextRequest();
    // The library aborts again if a listener of a request's error has aborted.
    transaction._abort = (errorName) => {
      if (!this.#isFinished()) original._abort.call(transaction, errorName);
    };
    transaction._markFinished = () => {
      original._markFinished.call(transaction);
      if (mode === "exclusive" && this.#hasBegun) {
        for (const cache of this.#listCaches()) cache.changedKeys.clear();
      }
      locks.releaseLock(this.#lock);
      queueTask(onFinish);
    };
  }

  #isFinished(): boolean {
    return this.#transaction._state === "finished";
  }

  #listCaches() {
    return this.#database.listCaches(this.#transaction._scope);
  }

  #abort(error: unknown): void {
    if (!(error instanceof DOMException)) throw error;
    this.#transaction._abort(error.name);
  }

  #begin(): void {
    if (this.#isFinished()) return;
    try {
      for (const cache of this.#listCaches()) cache.refreshRecords();
    } catch (error) {
      return this.#abort(error);
    }
    this.#hasBegun = true;
    this.#runNextRequest();
  }

  #runNextRequest(): void {
    const transaction = this.#transaction;
    if (this.#isFinished()) return;
    // A store that an upgrade has just created gets its cache before its first record.
    if (transaction.mode === "versionchange") this.#listCaches();
    const hasRequest = transaction._requests.some(({ request }) => request.readyState !== "done");
    if (hasRequest || transaction.mode === "readonly") return original._start.call(transaction);
    transaction._state = "committing";
    void this.#collectChanges().then((batch) => queueTask(() => this.#commit(batch)));
  }

  async #collectChanges(): Promise<Batch> {
    const batch: Batch = new Map();
    for (const cache of this.#listCaches()) await cache.addChanges(batch);
    return batch;
  }

  #commit(batch: Batch): void {
    const transaction = this.#transaction;
    if (this.#isFinished()) return;
    const isStrict = transaction.durability === "strict" && batch.size > 0;
    const oldValues: Batch = new Map();
    try {
      const isUpgrade = transaction.mode === "versionchange";
      const schemaText = isUpgrade ? this.#database.addSchemaChange(batch) : undefined;
      for (const key of isStrict ? batch.keys() : []) {
        oldValues.set(key, syncsimHost.readValue(key));
      }
      if (batch.size > 0) syncsimHost.writeBatch(batch);
      if (isUpgrade) this.#database.schemaText = schemaText;
    } catch (error) {
      return this.#abort(error);
    }
    if (!isStrict) return original._start.call(transaction);
    syncsimHost.syncWrites((error) => {
      if (this.#isFinished()) return;
      if (!error) return original._start.call(transaction);
      this.#undoBatch(batch, oldValues);
      this.#abort(error);
    });
  }

  /** An aborted transaction has no effect, also if the failed sync has left its writes readable. */
  #undoBatch(batch: Batch, oldValues: Batch): void {
    try {
      const isPresent = [...batch].every(([key, value]) => syncsimHost.readValue(key) === value);
      if (isPresent) syncsimHost.writeBatch(oldValues);
    } catch (error) {
      // As with LevelDB after two errors, the commit is then visible although it was aborted.
      if (!(error instanceof DOMException)) throw error;
    }
  }
}
