/** A TinyBase persister on the simulated key-value store. */

import type { KeyValueStore } from "syncsim";
import { createMergeableStore, type MergeableContent } from "tinybase";
import { createCustomPersister, type Persister, Persists } from "tinybase/persisters";

export type MergeablePersister = Persister<Persists.MergeableStoreOnly>;

/**
 * Returns a persister of a new store that saves its whole content under `key`. TinyBase has already
 * encoded the `undefined` of deleted cells, so the content is plain JSON.
 */
export function createPersister(storage: KeyValueStore, key: string): MergeablePersister {
  return createCustomPersister<undefined, Persists.MergeableStoreOnly>(
    createMergeableStore(),
    () => {
      const text = storage.getText(key);
      return Promise.resolve(text === undefined ? text : (JSON.parse(text) as MergeableContent));
    },
    (getContent) => {
      storage.put(key, JSON.stringify(getContent()));
      return storage.sync();
    },
    // No other process writes to `storage`, so there is no change to listen for.
    () => undefined,
    () => undefined,
    console.error,
    Persists.MergeableStoreOnly,
  );
}
