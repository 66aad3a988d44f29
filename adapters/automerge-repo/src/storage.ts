/** automerge-repo's storage interface on a node's key-value store. */

import type { StorageAdapterInterface, StorageKey } from "@automerge/automerge-repo";
import type { KeyValueStore } from "syncsim";

/** The trailing slash makes a prefix match whole segments only. */
const encodeKey = (key: StorageKey) => `${key.join("/")}/`;

/** A write resolves when it is durable, as a strict IndexedDB transaction does. */
export function createStorageAdapter(store: KeyValueStore): StorageAdapterInterface {
  const writeDurably = (entries: [string, Uint8Array | null][]): Promise<void> => {
    store.writeBatch(entries);
    return store.sync();
  };
  const scanRange = (prefix: StorageKey) => store.scanPrefix(encodeKey(prefix));
  return {
    load: (key) => Promise.resolve(store.get(encodeKey(key))),
    save: (key, data) => writeDurably([[encodeKey(key), data]]),
    remove: (key) => writeDurably([[encodeKey(key), null]]),
    loadRange: (prefix) =>
      Promise.resolve(
        scanRange(prefix).map(([key, data]) => ({ key: key.split("/").slice(0, -1), data })),
      ),
    removeRange: (prefix) => writeDurably(scanRange(prefix).map(([key]) => [key, null])),
  };
}
