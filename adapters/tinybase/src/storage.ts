/** A TinyBase persister on the simulated key-value store. */

import type { KeyValueStore } from "syncsim";
import { createMergeableStore, type MergeableContent } from "tinybase";
import { createCustomPersister, type Persister, Persists } from "tinybase/persisters";

export type MergeablePersister = Persister<Persists.MergeableStoreOnly>;

/** Stands for the `undefined` of a deleted cell. JSON would make it `null`, which is a cell value. */
const DELETED_CELL = "\ufffc";

function encodeContent(content: unknown): string {
  return JSON.stringify(content, (_, value: unknown) =>
    value === undefined ? DELETED_CELL : value,
  );
}

/** A cell's value is an element of an array. A reviver that returned `undefined` would remove it. */
function decodeContent(text: string): MergeableContent {
  return JSON.parse(text, (_, value: unknown) =>
    Array.isArray(value)
      ? value.map((element: unknown) => (element === DELETED_CELL ? undefined : element))
      : value,
  ) as MergeableContent;
}

/** Returns a persister of a new store that saves its whole content under `key`. */
export function createPersister(storage: KeyValueStore, key: string): MergeablePersister {
  return createCustomPersister<undefined, Persists.MergeableStoreOnly>(
    createMergeableStore(),
    () => {
      const text = storage.getText(key);
      return Promise.resolve(text === undefined ? text : decodeContent(text));
    },
    (getContent) => {
      storage.put(key, encodeContent(getContent()));
      return storage.sync();
    },
    // No other process writes to `storage`, so there is no change to listen for.
    () => undefined,
    () => undefined,
    console.error,
    Persists.MergeableStoreOnly,
  );
}
