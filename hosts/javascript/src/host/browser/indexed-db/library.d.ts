/**
 * The internal classes of the pinned `fake-indexeddb`, which its package does not export. The
 * bundler resolves this module name, and provides `syncsimHost`.
 */

declare const syncsimHost: import("./host.js").IndexedDbHost;

declare module "fake-indexeddb:internals" {
  export type Key = number | string | Date | ArrayBuffer | Key[];
  export type KeyPath = string | string[];

  export interface StoredRecord {
    key: Key;
    value: unknown;
  }

  export class RecordStore {
    /** Our addition. */
    cache?: { recordChange(key: Key, oldRecord?: StoredRecord, record?: StoredRecord): void };
    put(record: StoredRecord, noOverwrite?: boolean): StoredRecord | undefined;
    delete(range: unknown): StoredRecord[];
    clear(): StoredRecord[];
  }

  export class Index {
    constructor(store: ObjectStore, name: string, path: KeyPath, multi: boolean, unique: boolean);
    name: string;
    keyPath: KeyPath;
    multiEntry: boolean;
    unique: boolean;
    initialized: boolean;
  }

  export class ObjectStore {
    constructor(database: Database, name: string, keyPath: KeyPath | null, autoIncrement: boolean);
    name: string;
    keyPath: KeyPath | null;
    autoIncrement: boolean;
    keyGenerator: { num: number } | null;
    records: RecordStore;
    rawIndexes: Map<string, Index>;
    storeRecord(record: StoredRecord, noOverwrite: boolean): Key;
    deleteRecord(key: Key): void;
    clear(): void;
  }

  export class Database {
    constructor(name: string, version: number);
    name: string;
    version: number;
    rawObjectStores: Map<string, ObjectStore>;
    connections: IDBDatabase[];
    transactions: IDBTransaction[];
    processTransactions(): void;
  }

  export class FakeEvent {
    constructor(type: string, options?: { bubbles: boolean; cancelable: boolean });
    type: string;
    bubbles: boolean;
    canceled: boolean;
    defaultPrevented: boolean;
    propagationStopped: boolean;
    immediatePropagationStopped: boolean;
    eventPath: FakeEventTarget[];
    eventPhase: number;
    target: FakeEventTarget | null;
    currentTarget: FakeEventTarget | null;
  }

  export class FakeDOMStringList {
    contains(name: string): boolean;
  }

  export class IDBObjectStore {
    index(name: string): object;
  }

  export interface ListenerEntry {
    type: string;
    /** It is absent after the removal of the entry. */
    listener: Listener | undefined;
    kind: "bubbling" | "capturing" | "handler";
    once: boolean;
  }

  export type Listener = ((event: FakeEvent) => void) | { handleEvent(event: FakeEvent): void };
  export type ListenerOptions =
    boolean | { capture?: boolean; once?: boolean; signal?: AbortSignal };

  export class FakeEventTarget {
    listeners: readonly ListenerEntry[];
    addEventListener(type: string, listener: Listener | null, options?: ListenerOptions): void;
    removeEventListener(type: string, listener: Listener, options?: ListenerOptions): void;
    dispatchEvent(event: FakeEvent): boolean;
  }

  export const IDBCursor: { prototype: object };

  export class IDBVersionChangeEvent extends FakeEvent {
    constructor(type: string, versions: { oldVersion: number; newVersion: number | null });
  }

  export class IDBRequest extends FakeEventTarget {
    readyState: "pending" | "done";
    transaction: IDBTransaction | null;
    result: unknown;
    error: unknown;
    _error: unknown;
  }

  export class IDBOpenDBRequest extends IDBRequest {}

  export type TransactionState = "active" | "inactive" | "committing" | "finished";

  export class IDBTransaction extends FakeEventTarget {
    db: IDBDatabase;
    mode: "readonly" | "readwrite" | "versionchange";
    durability: "default" | "relaxed" | "strict";
    /** Our addition. It is absent while the constructor runs. */
    _driver?: import("./transaction.js").TransactionDriver;
    _state: TransactionState;
    _scope: Set<string>;
    _requests: { request: IDBRequest }[];
    objectStore(name: unknown): object;
    _start(): void;
    _abort(errorName: string | null): void;
    _markFinished(): void;
  }

  export class IDBDatabase extends FakeEventTarget {
    _rawDatabase: import("./stored-database.js").StoredDatabase;
    _closePending: boolean;
    _closed: boolean;
    /** Our addition. */
    _openTransactionCount?: number;
    _createTransaction(...parameters: unknown[]): IDBTransaction;
    close(): void;
  }

  export class IDBFactory {
    _databases: Map<string, Database>;
    _connectionQueues: {
      get(name: string): { then(runRequest: () => Promise<void>): void };
      set(): void;
    };
    open(...parameters: unknown[]): IDBRequest;
    deleteDatabase(...parameters: unknown[]): IDBRequest;
    databases(): Promise<{ name: string; version: number }[]>;
  }
}
