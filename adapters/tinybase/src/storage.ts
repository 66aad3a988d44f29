/** A TinyBase persister on the simulated key-value store. */

import type { KeyValueStore } from "syncsim";
import { createMergeableStore } from "tinybase";
import { createCustomPersister, type Persister, Persists } from "tinybase/persisters";

export type MergeablePersister = Persister<Persists.MergeableStoreOnly>;

/** Stands for the `undefined` of a deleted cell. JSON would make it `null`, which is a cell value. */
const DELETED_CELL = "\ufffc";

const encodeValue = (_: string, value: unknown) => (value === undefined ? DELETED_CELL : value);
const decodeCell = (cell: unknown) => (cell === DELETED_CELL ? undefined : cell);
/** A cell is an element of an array. A reviver that returned `undefined` for it would remove it. */
const decodeValue = (_: string, value: unknown) =>
  Array.isArray(value) ? value.map(decodeCell) : value;

/** Returns a persister of a new store that saves its whole content under `key`. */
export function createPersister(storage: KeyValueStore, key: string): MergeablePersister {
  return createCustomPersister<undefined, Persists.MergeableStoreOnly>(
    createMergeableStore(),
    () => Promise.resolve(JSON.parse(storage.getText(key) ?? "null", decodeValue) ?? undefined),
    (getContent) => {
      storage.put(key, JSON.stringify(getContent(), encodeValue));
      return storage.sync();
    },
    // No other process writes to `storage`, so there is no change to listen for.
    () => undefined,
    () => undefined,
    console.error,
    Persists.MergeableStoreOnly,
  );
}
