/**
 * A node's key-value store and files. The start request carries their content, so a read needs no
 * round trip; a write changes the copy here and becomes an effect.
 */

import type { Bytes, FileSystem, KeyValueStore, Syncable } from "../node.js";
import { copyBytes, encodeBase64, toBuffer } from "./bytes.js";
import type { Base64, Scope, StoredData } from "./protocol.js";
import type { Runtime } from "./runtime.js";
import { SNAPSHOT_FILES, SnapshotStore } from "./snapshot-store.js";

export class Disk {
  readonly storage: KeyValueStore;
  readonly files: FileSystem;
  /** Holds `localStorage`, in files that the engine does not see. */
  readonly snapshots: SnapshotStore;
  readonly #runtime: Runtime;
  readonly #pendingSyncs = new Map<number, () => void>();
  #lastSyncId = 0;

  constructor(runtime: Runtime, data: StoredData) {
    this.#runtime = runtime;
    this.storage = { ...createStore(runtime, data.values), ...this.#createSyncable("values") };
    this.files = { ...createFileSystem(runtime, data.files), ...this.#createSyncable("all") };
    const syncFile = (file: string) => this.#createSyncable({ file }).sync();
    this.snapshots = new SnapshotStore(runtime, data.files, syncFile);
  }

  completeSync(id: number): void {
    this.#pendingSyncs.get(id)?.();
    this.#pendingSyncs.delete(id);
  }

  #createSyncable(scope: Scope): Syncable {
    return {
      sync: () =>
        new Promise((resolve) => {
          this.#pendingSyncs.set(++this.#lastSyncId, resolve);
          this.#runtime.emitEffect({ type: "start_sync", sync: this.#lastSyncId, scope });
        }),
      syncBlocking: () => this.#runtime.emitEffect({ type: "sync_blocking", scope }),
    };
  }
}

function decodeEntries(entries: Record<string, Base64>): Map<string, Buffer> {
  return new Map(Object.entries(entries).map(([key, data]) => [key, Buffer.from(data, "base64")]));
}

function checkName(parameter: string, value: unknown): void {
  if (typeof value !== "string") {
    throw new TypeError(`${parameter} must be a string, but it is a ${typeof value}`);
  }
}

function checkSize(parameter: string, value: number): void {
  if (!Number.isSafeInteger(value) || value < 0) {
    throw new RangeError(`${parameter} must be a non-negative integer, but it is ${value}`);
  }
}

/** Returns the index of the first of the ascending `keys` that is not below `key`. */
function findLowerBound(keys: string[], key: string): number {
  let [low, high] = [0, keys.length];
  while (low < high) {
    const middle = (low + high) >>> 1;
    if ((keys[middle] as string) < key) low = middle + 1;
    else high = middle;
  }
  return low;
}

/** Returns `content` truncated or zero-extended. Spare capacity keeps appending linear. */
function resizeContent(content: Buffer, length: number): Buffer {
  if (length <= content.buffer.byteLength - content.byteOffset) {
    const resized = Buffer.from(content.buffer, content.byteOffset, length);
    return length > content.length ? resized.fill(0, content.length) : resized;
  }
  return Buffer.concat([content], 2 * length).subarray(0, length);
}

function createStore(
  runtime: Runtime,
  stored: Record<string, Base64>,
): Omit<KeyValueStore, keyof Syncable> {
  const values = decodeEntries(stored);
  const sortedKeys = [...values.keys()].sort();
  function writeBatch(batch: Iterable<readonly [string, Bytes | null]>): void {
    const entries = Array.from(batch, ([key, value]): [string, Base64 | null] => {
      checkName("key", key);
      return [key, value === null ? null : encodeBase64(value)];
    });
    for (const [key, value] of entries) {
      if (value === null) {
        if (values.delete(key)) sortedKeys.splice(findLowerBound(sortedKeys, key), 1);
      } else {
        if (!values.has(key)) sortedKeys.splice(findLowerBound(sortedKeys, key), 0, key);
        values.set(key, Buffer.from(value, "base64"));
      }
    }
    runtime.emitEffect({ type: "write_batch", entries });
  }
  return {
    get(key) {
      const value = values.get(key);
      return value && copyBytes(value);
    },
    getText: (key) => values.get(key)?.toString(),
    scanPrefix(prefix) {
      const entries: [string, Uint8Array][] = [];
      for (let index = findLowerBound(sortedKeys, prefix); ; index++) {
        const key = sortedKeys[index];
        if (!key?.startsWith(prefix)) return entries;
        entries.push([key, copyBytes(values.get(key) as Buffer)]);
      }
    },
    put: (key, value) => writeBatch([[key, toBuffer(value)]]),
    delete: (key) => writeBatch([[key, null]]),
    writeBatch,
  };
}

function createFileSystem(
  runtime: Runtime,
  stored: Record<string, Base64>,
): Omit<FileSystem, keyof Syncable> {
  const files = decodeEntries(stored);
  for (const name of SNAPSHOT_FILES) files.delete(name);
  const getLength = (name: string): number => files.get(name)?.length ?? 0;
  function resizeFile(name: string, length: number): Buffer {
    checkName("name", name);
    const resized = resizeContent(files.get(name) ?? Buffer.alloc(0), length);
    files.set(name, resized);
    return resized;
  }
  function write(name: string, offset: number, data: Bytes): void {
    checkSize("offset", offset);
    const bytes = toBuffer(data);
    resizeFile(name, Math.max(getLength(name), offset + bytes.length)).set(bytes, offset);
    runtime.emitEffect({ type: "write_file", name, offset, data: encodeBase64(bytes) });
  }
  return {
    list: () => [...files.keys()].sort(),
    read(name) {
      const content = files.get(name);
      return content && copyBytes(content);
    },
    write,
    append: (name, data) => write(name, getLength(name), data),
    setLength(name, length) {
      checkSize("length", length);
      resizeFile(name, length);
      runtime.emitEffect({ type: "set_file_length", name, length });
    },
    rename(from, to) {
      checkName("to", to);
      const content = files.get(from);
      if (!content) throw new Error(`cannot rename the file "${from}", which does not exist`);
      files.delete(from);
      files.set(to, content);
      runtime.emitEffect({ type: "rename_file", from, to });
    },
    delete(name) {
      if (files.delete(name)) runtime.emitEffect({ type: "delete_file", name });
    },
  };
}
