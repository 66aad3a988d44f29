/**
 * `localStorage` as Chromium has it: the items are in memory, and all changes are committed together
 * after a delay that the engine cannot observe. No sync of the engine commits them earlier, and a
 * commit does not sync the engine's key-value store or the content of its files.
 */

import type { RealmServices } from "../active-realm.js";
import type { Runtime } from "../runtime.js";
import { SnapshotStore } from "../snapshot-store.js";
import type { Timers } from "../timers.js";

const MIN_COMMIT_DELAY_MILLIS = 5000;
/** Chromium limits an origin to 60 commits an hour, averaged since it opened the storage. */
const MILLIS_PER_COMMIT = 60_000;
/** The UTF-16 code units of all keys and values. */
const MAX_LENGTH = 5 * 2 ** 20;

class StorageArea {
  readonly items: Map<string, string>;
  readonly #runtime: Runtime;
  readonly #timers: Timers;
  readonly #snapshots: SnapshotStore;
  readonly #openedMicros: number;
  #totalLength = 0;
  #commitCount = 0;
  #isCommitScheduled = false;

  constructor(runtime: Runtime, timers: Timers, snapshots: SnapshotStore) {
    this.#runtime = runtime;
    this.#timers = timers;
    this.#snapshots = snapshots;
    this.#openedMicros = runtime.monotonicMicros;
    this.items = new Map(JSON.parse(snapshots.load() ?? "[]") as [string, string][]);
    for (const [key, value] of this.items) this.#totalLength += key.length + value.length;
  }

  /** Removes the item if `value` is undefined. */
  writeItem(key: string, value: string | undefined): true {
    const oldValue = this.items.get(key);
    if (value === oldValue) return true;
    const getLength = (text?: string) => (text === undefined ? 0 : key.length + text.length);
    const totalLength = this.#totalLength + getLength(value) - getLength(oldValue);
    if (totalLength > MAX_LENGTH) {
      throw new DOMException(`the value of "${key}" exceeds the quota`, "QuotaExceededError");
    }
    this.#totalLength = totalLength;
    if (value === undefined) this.items.delete(key);
    else this.items.set(key, value);
    this.#scheduleCommit();
    return true;
  }

  #scheduleCommit(): void {
    if (this.#isCommitScheduled) return;
    this.#isCommitScheduled = true;
    const elapsedMillis = (this.#runtime.monotonicMicros - this.#openedMicros) / 1000;
    const throttledMillis = this.#commitCount++ * MILLIS_PER_COMMIT - elapsedMillis;
    const commitLocalStorage = (): void => {
      this.#isCommitScheduled = false;
      this.#snapshots.save(JSON.stringify([...this.items]));
    };
    const delayMillis = Math.max(MIN_COMMIT_DELAY_MILLIS, throttledMillis);
    this.#timers.startNamedTimer("localStorage commit", commitLocalStorage, delayMillis);
  }
}

export function createLocalStorage(realm: RealmServices): object {
  const snapshots = new SnapshotStore(realm, "localStorage");
  const area = new StorageArea(realm.runtime, realm.timers, snapshots);
  const listKeys = (): string[] => [...area.items.keys()].sort();
  const storage = {
    get length(): number {
      return area.items.size;
    },
    key: (index: number): string | null => listKeys()[index] ?? null,
    getItem: (key: unknown): string | null => area.items.get(String(key)) ?? null,
    setItem: (key: unknown, value: unknown): void =>
      void area.writeItem(String(key), String(value)),
    removeItem: (key: unknown): void => void area.writeItem(String(key), undefined),
    clear: (): void => listKeys().forEach((key) => area.writeItem(key, undefined)),
  };
  return new Proxy(storage, {
    get: (_, key): unknown => Reflect.get(storage, key) ?? storage.getItem(key) ?? undefined,
    set: (_, key, value) => area.writeItem(String(key), String(value)),
    deleteProperty: (_, key) => area.writeItem(String(key), undefined),
    has: (_, key) => key in storage || storage.getItem(key) !== null,
    ownKeys: listKeys,
    getOwnPropertyDescriptor(_, key) {
      const value = storage.getItem(key);
      return value === null ? undefined : { value, enumerable: true, configurable: true };
    },
  });
}
