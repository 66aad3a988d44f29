/**
 * A node's key-value store, files and syncs. The store is read once, so that a read needs no round
 * trip; a write changes both the copy here and the disk.
 */

import type { Bytes, FileSystem, KeyValueStore, Syncable } from "../node.js";
import { copyBytes, replaceLoneSurrogates, toPayload } from "./bytes.js";
import { createFileError } from "./node/system-error.js";
import type { Call, Effect, Payload, Scope } from "./protocol.js";
import type { Runtime } from "./runtime.js";
import { ValueCopy } from "./value-copy.js";

/** The host's own keys, and its files and directories in the root, start with this, and are not listed. */
export const RESERVED_PREFIX = ".syncsim.";

export function isReservedName(name: string): boolean {
  return name.startsWith(RESERVED_PREFIX);
}

export class Disk {
  readonly storage: KeyValueStore;
  readonly files: FileSystem;
  readonly #runtime: Runtime;
  readonly #pendingSyncs = new Map<number, (errno?: number) => void>();
  #lastSyncId = 0;
  #valueCopy: ValueCopy | undefined;

  constructor(runtime: Runtime) {
    this.#runtime = runtime;
    const store = createStore(
      runtime,
      () => (this.#valueCopy ??= loadValues(runtime)),
      () => this.#valueCopy,
    );
    this.storage = { ...store, ...this.#createSyncable("values") };
    this.files = { ...createFileSystem(runtime), ...this.#createSyncable("all") };
  }

  /** Call it when something other than this process may have changed the key-value store. */
  discardValueCopy(): void {
    this.#valueCopy = undefined;
  }

  startSync(scope: Scope): Promise<void> {
    return this.trackSync((sync) => this.#runtime.emitEffect({ type: "start_sync", sync, scope }));
  }

  /** Calls `startSync` with the number of a new sync, and returns the outcome of that sync. */
  trackSync(startSync: (id: number) => unknown): Promise<void> {
    const id = ++this.#lastSyncId;
    startSync(id);
    return new Promise((resolve, reject) => {
      this.#pendingSyncs.set(id, (errno) =>
        errno ? reject(createFileError(errno, "fsync")) : resolve(),
      );
    });
  }

  /** With an `errno`, the sync has failed. */
  completeSync(id: number, errno?: number): void {
    this.#pendingSyncs.get(id)?.(errno);
    this.#pendingSyncs.delete(id);
  }

  #createSyncable(scope: Scope): Syncable {
    return {
      sync: () => this.startSync(scope),
      syncBlocking: () => {
        try {
          applyChange(this.#runtime, { type: "sync_blocking", scope });
        } catch (error) {
          // The failure may have undone writes.
          this.discardValueCopy();
          throw error;
        }
      },
    };
  }
}

function readFromDisk(runtime: Runtime, call: Call): unknown {
  const { result, errno } = runtime.makeCall(call);
  if (errno) throw createFileError(errno, "read");
  return result;
}

/** A call costs a round trip, so it is made only if the engine must handle its error. */
function applyChange(runtime: Runtime, change: Call & Effect): void {
  const { survivedFaults, exitsOnStorageError } = runtime.contract;
  if (exitsOnStorageError || !survivedFaults?.includes("storage_error"))
    return runtime.emitEffect(change);
  const { errno } = runtime.makeCall(change);
  if (errno) throw createFileError(errno, change.type === "sync_blocking" ? "fsync" : "write");
}

function loadValues(runtime: Runtime): ValueCopy {
  const entries = readFromDisk(runtime, { type: "scan_values", prefix: "" }) as [string, Buffer][];
  return new ValueCopy(entries.filter(([key]) => !isReservedName(key)));
}

function checkName(parameter: string, value: unknown): void {
  if (typeof value !== "string") {
    throw new TypeError(`${parameter} must be a string, but it is a ${typeof value}`);
  }
  if (value !== replaceLoneSurrogates(value)) {
    throw new TypeError(`${parameter} ${JSON.stringify(value)} has a lone surrogate`);
  }
}

function checkSize(parameter: string, value: number): void {
  if (!Number.isSafeInteger(value) || value < 0) {
    throw new RangeError(`${parameter} must be a non-negative integer, but it is ${value}`);
  }
}

/** `loadCopy` reads the store if there is no copy, and `findCopy` does not. */
function createStore(
  runtime: Runtime,
  loadCopy: () => ValueCopy,
  findCopy: () => ValueCopy | undefined,
): Omit<KeyValueStore, keyof Syncable> {
  function writeBatch(batch: Iterable<readonly [string, Bytes | null]>): void {
    const entries: [string, Payload | null][] = [];
    for (const [key, value] of batch) {
      checkName("key", key);
      const payload = value === null ? null : toPayload(value);
      entries.push([key, payload instanceof Uint8Array ? copyBytes(payload) : payload]);
    }
    applyChange(runtime, { type: "write_batch", entries });
    const copy = findCopy();
    if (copy) for (const [key, value] of entries) copy.setValue(key, value);
  }
  return {
    get: (key) => loadCopy().copyValue(key),
    getText: (key) => loadCopy().getText(key),
    scanPrefix(prefix) {
      const copy = loadCopy();
      return copy.listKeys(prefix).map((key) => [key, copy.copyValue(key) as Uint8Array]);
    },
    put: (key, value) => writeBatch([[key, toPayload(value)]]),
    delete: (key) => writeBatch([[key, null]]),
    writeBatch,
  };
}

function createFileSystem(runtime: Runtime): Omit<FileSystem, keyof Syncable> {
  const listFiles = () => readFromDisk(runtime, { type: "list_files" }) as string[];
  return {
    list: () =>
      listFiles()
        .filter((name) => !isReservedName(name))
        .sort(),
    read(name) {
      checkName("name", name);
      const content = readFromDisk(runtime, { type: "read_file", name }) as Buffer | null;
      return content === null ? undefined : new Uint8Array(content.buffer);
    },
    write(name, offset, data) {
      checkName("name", name);
      checkSize("offset", offset);
      applyChange(runtime, { type: "write_file", name, offset, data: toPayload(data) });
    },
    append(name, data) {
      checkName("name", name);
      applyChange(runtime, { type: "write_file", name, data: toPayload(data) });
    },
    setLength(name, length) {
      checkName("name", name);
      checkSize("length", length);
      applyChange(runtime, { type: "set_file_length", name, length });
    },
    rename(from, to) {
      checkName("to", to);
      if (!listFiles().includes(from)) {
        throw new Error(`cannot rename the file "${from}", which does not exist`);
      }
      applyChange(runtime, { type: "rename_file", from, to });
    },
    delete(name) {
      checkName("name", name);
      applyChange(runtime, { type: "delete_file", name });
    },
  };
}
