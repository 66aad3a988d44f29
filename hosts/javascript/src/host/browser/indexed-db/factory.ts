/** Opens, upgrades, closes and deletes databases in step with the device's other tabs and workers. */

import {
  FakeEvent,
  IDBDatabase,
  IDBFactory,
  type IDBRequest,
  IDBVersionChangeEvent,
} from "fake-indexeddb:internals";

import type { LockRequest } from "../lock-table.js";
import type { Peer } from "./host.js";
import { StoredDatabase } from "./stored-database.js";
import { TransactionDriver } from "./transaction.js";

interface OpenRequest {
  request: IDBRequest;
  /** It is `null` for a deletion. */
  version: number | null | undefined;
}

const { locks, queueTask } = syncsimHost;
const getLockName = (kind: string, name: string) => JSON.stringify([`IndexedDB ${kind}`, name]);
const waitForTask = () => new Promise<void>(queueTask);

function failRequest(request: IDBRequest, error: unknown): void {
  if (!(error instanceof DOMException)) throw error;
  Object.assign(request, { readyState: "done", result: undefined, error });
  request.dispatchEvent(new FakeEvent("error", { bubbles: true, cancelable: true }));
}

/** Returns false if a transaction of `connection` has not finished. */
function finishClosing(connection: IDBDatabase): boolean {
  const database = connection._rawDatabase;
  if (connection._openTransactionCount) return false;
  connection._closed = true;
  database.connections = database.connections.filter((other) => other !== connection);
  return true;
}

/** That of this realm. The patches must not capture it, because realms may share the library's classes. */
let driver: FactoryDriver;

/** Owns the `indexedDB` of this realm. */
export class FactoryDriver implements Peer {
  readonly host = syncsimHost;
  readonly factory = new IDBFactory();
  /** The databases to which this realm has a connection. */
  readonly #databases = new Map<string, StoredDatabase>();
  /** A realm shares this lock of a database while it has a connection to it. */
  readonly #connectionLocks = new Map<string, LockRequest>();
  readonly #newRequests: OpenRequest[] = [];

  constructor() {
    this.factory._databases = this.#databases;
    this.factory._connectionQueues = {
      get: (name) => ({
        then: (runRequest) =>
          void this.#processRequest(name, this.#newRequests.shift() as OpenRequest, runRequest),
      }),
      set: () => undefined,
    };
    // eslint-disable-next-line @typescript-eslint/no-this-alias -- see `driver`
    driver = this;
    syncsimHost.addPeer(this);
  }

  static patchClasses(): void {
    FactoryDriver.#interceptRequests();
    FactoryDriver.#interceptConnections();
  }

  invalidateKey(key: string): void {
    for (const database of this.#databases.values()) database.invalidateKey(key);
  }

  hasOpenConnection(name: string): boolean {
    return this.#databases.get(name)?.connections.some((open) => !open._closePending) ?? false;
  }

  fireVersionChange(name: string, newVersion: number | null): void {
    const database = this.#databases.get(name);
    for (const connection of database?.connections ?? []) {
      if (connection._closePending) continue;
      const versions = { oldVersion: connection._rawDatabase.version, newVersion };
      connection.dispatchEvent(new IDBVersionChangeEvent("versionchange", versions));
    }
  }

  reloadDatabases(): void {
    for (const database of [...this.#databases.values()]) {
      database.invalidateStores();
      try {
        if (database.readSchemaText() === database.schemaText) continue;
      } catch (error) {
        if (!(error instanceof DOMException)) throw error;
      }
      this.#closeForcibly(database);
    }
  }

  closeAllDatabases(): void {
    for (const database of [...this.#databases.values()]) this.#closeForcibly(database);
  }

  #closeForcibly(database: StoredDatabase): void {
    const connections = database.connections.filter((connection) => !connection._closePending);
    for (const connection of connections) connection._closePending = true;
    for (const transaction of [...database.openTransactions]) transaction._abort("UnknownError");
    for (const connection of [...database.connections]) finishClosing(connection);
    this.#updateConnectionLock(database.name);
    for (const connection of connections) {
      queueTask(() => connection.dispatchEvent(new FakeEvent("close")));
    }
  }

  /** The library passes each request to its connection queue in a task, in the order of the calls. */
  static #interceptRequests(): void {
    const { prototype } = IDBFactory;
    const [open, deleteDatabase] = (["open", "deleteDatabase"] as const).map((method) =>
      Reflect.get(prototype, method),
    ) as [IDBFactory["open"], IDBFactory["deleteDatabase"]];
    const addRequest = (request: IDBRequest, version: OpenRequest["version"]): IDBRequest => {
      driver.#newRequests.push({ request, version });
      return request;
    };
    prototype.open = (...parameters) => {
      const version = parameters[1] === undefined ? undefined : Math.trunc(Number(parameters[1]));
      return addRequest(open.apply(driver.factory, parameters), version);
    };
    prototype.deleteDatabase = (...parameters) =>
      addRequest(deleteDatabase.apply(driver.factory, parameters), null);
    prototype.databases = async () => {
      await waitForTask();
      return StoredDatabase.listSchemas().map(({ name, version }) => ({ name, version }));
    };
  }

  static #interceptConnections(): void {
    const { prototype } = IDBDatabase;
    const createTransaction = Reflect.get(prototype, "_createTransaction");
    const updateConnection = (connection: IDBDatabase): void => {
      if (!connection._closePending || connection._closed || !finishClosing(connection)) return;
      driver.#updateConnectionLock(connection._rawDatabase.name);
    };
    prototype._createTransaction = function (...parameters) {
      const transaction = createTransaction.apply(this, parameters);
      const { openTransactions, transactions } = this._rawDatabase;
      // Only an upgrade needs the library's list.
      if (transaction.mode !== "versionchange") transactions.pop();
      openTransactions.add(transaction);
      this._openTransactionCount = (this._openTransactionCount ?? 0) + 1;
      new TransactionDriver(transaction, () => {
        openTransactions.delete(transaction);
        this._openTransactionCount = (this._openTransactionCount ?? 0) - 1;
        if (this._closePending) queueTask(() => updateConnection(this));
      });
      return transaction;
    };
    // The library's version polls until the transactions have finished, which takes virtual time.
    prototype.close = function () {
      this._closePending = true;
      updateConnection(this);
    };
  }

  #updateConnectionLock(name: string): void {
    const lock = this.#connectionLocks.get(name);
    if (this.#databases.get(name)?.connections.length) {
      if (lock) return;
      this.#connectionLocks.set(name, locks.requestLock([getLockName("use", name)], "shared"));
    } else {
      this.#databases.delete(name);
      this.#connectionLocks.delete(name);
      if (lock) locks.releaseLock(lock);
    }
  }

  async #processRequest(name: string, open: OpenRequest, runRequest: () => Promise<void>) {
    const queueLock = await locks.acquireLock(getLockName("queue", name), "exclusive");
    const getDatabase = () => this.#databases.get(name) ?? new StoredDatabase(name);
    try {
      const oldVersion = getDatabase().version;
      const newVersion = open.version === undefined ? oldVersion : open.version;
      if (oldVersion > 0 && (newVersion === null || newVersion > oldVersion)) {
        await this.#waitForOtherConnections(name, open.request, oldVersion, newVersion);
      }
      await syncsimHost.runInTask(() => {
        const database = getDatabase();
        if (newVersion === null) database.deleteFromDisk();
        this.#databases.set(name, database);
        return runRequest();
      });
    } catch (error) {
      await syncsimHost.runInTask(() => failRequest(open.request, error));
    } finally {
      this.#updateConnectionLock(name);
      locks.releaseLock(queueLock);
    }
  }

  async #waitForOtherConnections(
    name: string,
    request: IDBRequest,
    oldVersion: number,
    newVersion: number | null,
  ): Promise<void> {
    const listOpenPeers = () =>
      syncsimHost.listPeers().filter((peer) => peer.hasOpenConnection(name));
    // A peer has this lock until it has handled the event, or has stopped.
    const eventLockName = getLockName(`versionchange ${++locks.tab.profile.lastId}`, name);
    for (const peer of listOpenPeers()) {
      const { locks: peerLocks, realm } = peer.host;
      const eventLock = peerLocks.requestLock([eventLockName], "shared");
      const fireEvent = realm.lifetime.guardCallback(() => {
        syncsimHost.runWithEmptyStack(() => peer.fireVersionChange(name, newVersion));
        peer.host.queueTask(() => peerLocks.releaseLock(eventLock));
      });
      locks.tab.postTask(peerLocks.tab, `versionchange of ${name}`, fireEvent);
    }
    locks.releaseLock(await locks.acquireLock(eventLockName, "exclusive"));
    if (listOpenPeers().length > 0) {
      const event = new IDBVersionChangeEvent("blocked", { oldVersion, newVersion });
      await syncsimHost.runInTask(() => request.dispatchEvent(event));
    }
    locks.releaseLock(await locks.acquireLock(getLockName("use", name), "exclusive"));
  }
}
