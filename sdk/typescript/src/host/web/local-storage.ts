/** `localStorage` on the node's key-value store. */

import type { KeyValueStore } from "../../node.js";

const KEY_PREFIX = "localStorage/";

/** As in a browser, a write becomes durable a little later, and nothing tells the caller when. */
export function createLocalStorage(store: KeyValueStore): object {
  const listKeys = (): string[] =>
    store.scanPrefix(KEY_PREFIX).map(([key]) => key.slice(KEY_PREFIX.length));
  function writeItems(items: [key: unknown, value: string | null][]): true {
    const changes = items
      .map(([key, value]) => [KEY_PREFIX + String(key), value] as const)
      .filter(([key, value]) => value !== (store.getText(key) ?? null));
    if (changes.length === 0) return true;
    store.writeBatch(changes);
    void store.sync();
    return true;
  }
  const storage = {
    get length(): number {
      return listKeys().length;
    },
    key: (index: number): string | null => listKeys()[index] ?? null,
    getItem: (key: unknown): string | null => store.getText(KEY_PREFIX + String(key)) ?? null,
    setItem: (key: unknown, value: unknown): void => void writeItems([[key, String(value)]]),
    removeItem: (key: unknown): void => void writeItems([[key, null]]),
    clear: (): void => void writeItems(listKeys().map((key) => [key, null])),
  };
  return new Proxy(storage, {
    get: (_, key): unknown => Reflect.get(storage, key) ?? storage.getItem(key) ?? undefined,
    set: (_, key, value) => writeItems([[key, String(value)]]),
    deleteProperty: (_, key) => writeItems([[key, null]]),
    has: (_, key) => key in storage || storage.getItem(key) !== null,
    ownKeys: listKeys,
    getOwnPropertyDescriptor(_, key) {
      const value = storage.getItem(key);
      return value === null ? undefined : { value, enumerable: true, configurable: true };
    },
  });
}
