/**
 * Connects the IndexedDB of one realm to its device. The modules that main.ts imports are
 * bundled with `fake-indexeddb` and evaluated in the realm, so their classes and values are its own.
 */

import { constants } from "node:os";
import type { Script } from "node:vm";

import type { StoredRecord } from "fake-indexeddb:internals";

import type { RealmServices } from "../../active-realm.js";
import type { Call } from "../../protocol.js";
import { findSharedScript, getScript } from "../../scripts.js";
import { RESERVED_PREFIX } from "../../storage.js";
import { blobReadChecks } from "../../web/blob-read-checks.js";
import { createDomException } from "../../web/dom-exception.js";
import {
  callListener,
  getListenerCallCount,
  runInTask,
  runWithEmptyStack,
} from "../../web/listeners.js";
import { cloneValue } from "../../web/structured-clone.js";
import { getLockClient, type LockClient } from "../lock-table.js";
import {
  type Batch,
  type BlobContents,
  checkValueIsReadable,
  copyFlatKey,
  decodeRecord,
  encodeKey,
  encodeRecords,
  parseHeader,
  type RecordBatch,
} from "./encoding.js";
import { RecordFiles } from "./record-files.js";
import { SortedRecords } from "./sorted-records.js";

const BUNDLE = "indexed-db.js";
const KEY_PREFIX = `${RESERVED_PREFIX}idb/`;
/** Linux looks every 5 s for pages that have been dirty for 30 s. */
const WRITEBACK_DELAY_MILLIS = 35_000;

/** What the IndexedDB of another tab or worker may ask of this one. */
export interface Peer {
  readonly host: IndexedDbHost;
  /** Records that `key` has changed on the disk. */
  invalidateKey(key: string): void;
  /** Returns true if a connection to `name` is open and not closing. */
  hasOpenConnection(name: string): boolean;
  fireVersionChange(name: string, newVersion: number | null): void;
  /** Writes may have been undone. */
  reloadDatabases(): void;
  closeAllDatabases(): void;
}

const createPeers = () => new Set<Peer>();
/** The strict commits of a device that are written, and whose sync has not ended. */
const createPendingCommits = () => new Set<{ host: IndexedDbHost }>();

function createStorageException(errno: number | undefined): DOMException {
  return errno === constants.errno.ENOSPC
    ? createDomException("The disk is full.", "QuotaExceededError")
    : new DOMException("The backing store has met an I/O error.", "UnknownError");
}

export class IndexedDbHost {
  readonly SortedRecords = SortedRecords;
  readonly copyFlatKey = copyFlatKey;
  readonly encodeKey = encodeKey;
  readonly callListener = callListener;
  readonly getListenerCallCount = getListenerCallCount;
  readonly runWithEmptyStack = runWithEmptyStack;
  readonly locks: LockClient;
  readonly files: RecordFiles;
  readonly #peers: Set<Peer>;
  readonly #pendingCommits: Set<{ host: IndexedDbHost }>;
  /** The pending commits of others that this realm has synced. */
  readonly #adoptedCommits = new WeakSet<object>();
  #ownPeer: Peer | undefined;
  #isWritebackScheduled = false;

  constructor(readonly realm: RealmServices) {
    this.locks = getLockClient(realm);
    this.files = new RecordFiles(realm, (call) => this.#makeCall(call));
    this.#peers = this.locks.tab.profile.getShared(createPeers);
    this.#pendingCommits = this.locks.tab.profile.getShared(createPendingCommits);
  }

  /** Runs `applyPatches`, unless this realm shares the library's classes with one that has. */
  patchLibrary(applyPatches: () => void): void {
    const { sharedContext } = this.realm;
    if (sharedContext) sharedContext.patchOnce(getSharedScript(), applyPatches);
    else applyPatches();
  }

  addPeer(peer: Peer): void {
    const { lifetime, runtime } = this.realm;
    this.#ownPeer = peer;
    this.#peers.add(peer);
    lifetime.addCleanup(() => this.#peers.delete(peer));
    runtime.deviceEvents.on(
      "storage_evicted",
      lifetime.guardCallback(() => peer.closeAllDatabases()),
    );
  }

  /** Returns the peers of the tabs that are not known to have stopped, with this realm's own. */
  listPeers(): Peer[] {
    const { tabs } = this.locks.tab.profile;
    for (const peer of this.#peers) if (!tabs.has(peer.host.locks.tab)) this.#peers.delete(peer);
    return [...this.#peers];
  }

  readonly queueTask = (task: () => void): void =>
    this.locks.tab.queueTask(this.realm.lifetime.guardCallback(() => runWithEmptyStack(task)));

  /** Returns a record whose key consists of this realm's objects. The library copies each value that it reads. */
  decodeRecord(text: string): StoredRecord {
    const { key, value } = decodeRecord(text, this.files.findDamage(text));
    return { key: cloneValue(this.realm.global, key), value };
  }

  /** The library's `structuredClone`. It throws for a value that a power loss has destroyed. */
  readonly cloneValue = (value: unknown): unknown => {
    checkValueIsReadable(value);
    return this.realm.global.structuredClone(value);
  };

  /** Calls `onEncoded` at once, or as a task if the contents of blobs have to be read first. */
  encodeBatch(records: RecordBatch, onEncoded: (batch: Batch) => void): void {
    const contents: BlobContents = new Map();
    const batch = encodeRecords(records, contents);
    if (contents.size === 0) return onEncoded(batch);
    const readBlob = async (blob: Blob): Promise<void> => {
      const buffer = await blob.arrayBuffer().catch(() => null);
      contents.set(blob, buffer && new Uint8Array(buffer));
      // The record has its own copy now, whatever happens to the blob's file.
      if (buffer) blobReadChecks.delete(blob);
    };
    void Promise.all(Array.from(contents.keys(), readBlob)).then(() =>
      this.queueTask(() => onEncoded(encodeRecords(records, contents))),
    );
  }

  runInTask<Value>(dispatchEvents: () => Value | Promise<Value>): Promise<Value> {
    return runInTask(this.queueTask, dispatchEvents);
  }

  readValue(key: string): string | undefined {
    const data = this.#makeCall({ type: "get_value", key: KEY_PREFIX + key }) as Buffer | null;
    return data?.toString();
  }

  scanValues(prefix: string): [key: string, value: string][] {
    // A process that has crashed may have left unsynced writes.
    this.#scheduleWriteback();
    const entries = this.#makeCall({ type: "scan_values", prefix: KEY_PREFIX + prefix });
    return (entries as [string, Buffer][]).map(([key, data]) => [
      key.slice(KEY_PREFIX.length),
      data.toString(),
    ]);
  }

  /** Returns the records with a file that `batch` would replace or delete, by their key on the disk. */
  readReplacedRecords(batch: Batch): Map<string, string> {
    const records = new Map<string, string>();
    for (const key of batch.size > 0 && this.files.hasDirectory() ? batch.keys() : []) {
      const text = this.readValue(key);
      if (text && parseHeader(text)) records.set(key, text);
    }
    return records;
  }

  /** Calls `onEnd` as a task, with an error if the sync of a file has failed. */
  syncFiles(names: string[], onEnd: (error?: DOMException) => void): void {
    this.files.syncFiles(names).then(
      () => this.queueTask(() => onEnd()),
      () => this.queueTask(() => onEnd(createStorageException(constants.errno.EIO))),
    );
  }

  /** Writes `batch` atomically, without a sync. */
  writeBatch(batch: Batch): void {
    const entries = Array.from(batch, ([key, value]): [string, string | null] => [
      KEY_PREFIX + key,
      value ?? null,
    ]);
    this.#makeCall({ type: "write_batch", entries });
    for (const peer of this.listPeers()) {
      if (peer !== this.#ownPeer) for (const key of batch.keys()) peer.invalidateKey(key);
    }
    this.#scheduleWriteback();
  }

  /** Makes a strict commit durable. Calls `onEnd` as a task, with an error if the sync has failed. */
  syncCommit(onEnd: (error?: DOMException) => void): void {
    const commit = { host: this };
    this.#pendingCommits.add(commit);
    this.#syncWrites((error) => {
      this.#pendingCommits.delete(commit);
      onEnd(error);
    });
  }

  /**
   * Call it before a transaction reads. Chromium writes and syncs a strict commit in its storage process, which
   * goes on if the tab or the worker ends, so no later transaction sees the commit before it is durable.
   */
  syncAbandonedCommits(): void {
    if (this.#pendingCommits.size === 0) return;
    const { tabs } = this.locks.tab.profile;
    const commits = [...this.#pendingCommits]
      .filter(({ host }) => !tabs.has(host.locks.tab) || host.realm.lifetime.hasEnded)
      .filter((commit) => !this.#adoptedCommits.has(commit));
    if (commits.length === 0) return;
    for (const commit of commits) this.#adoptedCommits.add(commit);
    try {
      this.#makeCall({ type: "sync_blocking", scope: "values" });
    } catch (error) {
      this.queueTask(() => this.#reloadDatabases());
      throw error;
    }
    // Until that sync has ended in virtual time, another tab needs its own.
    this.#syncWrites(() => commits.forEach((commit) => this.#pendingCommits.delete(commit)));
  }

  #syncWrites(onEnd?: (error?: DOMException) => void): void {
    const handleFailure = (error: NodeJS.ErrnoException): void => {
      onEnd?.(createStorageException(-(error.errno ?? 0)));
      this.#reloadDatabases();
    };
    this.realm.disk.startSync("values").then(
      () => this.queueTask(() => onEnd?.()),
      (error: unknown) => this.queueTask(() => handleFailure(error as NodeJS.ErrnoException)),
    );
  }

  /** A failed sync may have undone writes. */
  #reloadDatabases(): void {
    for (const peer of this.listPeers()) {
      if (peer.host.locks.tab === this.locks.tab) peer.reloadDatabases();
    }
  }

  #scheduleWriteback(): void {
    if (this.#isWritebackScheduled) return;
    this.#isWritebackScheduled = true;
    const writeBack = (): void => {
      this.#isWritebackScheduled = false;
      this.#syncWrites();
    };
    this.realm.page.timers.startNamedTimer(
      "IndexedDB writeback",
      writeBack,
      WRITEBACK_DELAY_MILLIS,
    );
  }

  #makeCall(call: Call): unknown {
    const { result, errno } = this.realm.runtime.makeCall(call);
    if (errno) throw createStorageException(errno);
    return result;
  }
}

type BundleFunction = (host: IndexedDbHost, promiseClass: unknown) => Record<string, unknown>;

const realmGlobals = new WeakMap<RealmServices, Record<string, unknown>>();

function getSharedScript(): Script {
  return findSharedScript(BUNDLE) as Script;
}

/** Returns `indexedDB` and the classes of its API, by name. */
export function getIndexedDbGlobals(realm: RealmServices): Record<string, unknown> {
  let globals = realmGlobals.get(realm);
  if (!globals) {
    const shared = realm.sharedContext?.enterBundle(getSharedScript(), true);
    const evaluate = (shared?.hoistFunctions() ??
      getScript(BUNDLE).runInContext(realm.global)) as BundleFunction;
    // Dexie replaces the global `Promise` while a transaction's callback runs.
    globals = evaluate(new IndexedDbHost(realm), realm.global.Promise);
    shared?.finishEvaluation();
    realmGlobals.set(realm, globals);
  }
  return globals;
}
