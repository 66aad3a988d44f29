/**
 * `localStorage` and `sessionStorage` as Chromium has them: the items are in the browser's memory.
 * Each tab reads and writes its own copy of `localStorage`, which the changes of other tabs reach
 * after a delay, in no fixed order with their messages and locks.
 *
 * All changes of `localStorage` are committed together after a delay that the engine cannot observe.
 * No sync of the engine commits them earlier, and a commit syncs nothing else.
 */

import type { RealmServices } from "../active-realm.js";
import { BACKEND_ORIGIN } from "../network/network.js";
import { fireEvent } from "../web/listeners.js";
import { shuffleNames } from "./listing-order.js";
import { getTab, type Profile, type Tab } from "./profile.js";
import { SnapshotStore } from "./snapshot-store.js";
import { StorageEvent } from "./storage-event.js";
import { type Change, createStorage, createStorageClass, StorageArea } from "./storage-area.js";

export { StorageEvent };

const MIN_COMMIT_DELAY_MICROS = 5_000_000;
/** Chromium limits an origin to 60 commits an hour, averaged since it opened the storage. */
const MICROS_PER_COMMIT = 60_000_000;
/** A change takes one of these times to reach another tab. A message or a lock takes 1 ms. */
const PROPAGATION_DELAYS_MILLIS = [1, 1, 4, 16];

interface RemoteChange extends Change {
  arrivalMicros: number;
  /** The keys that the receiving tab has written since, and `null` if it has cleared the storage. */
  overwrittenKeys: Set<string | null>;
}

/** One tab's copy. It converges to the browser's items, whose order of changes decides. */
class CachedArea extends StorageArea {
  readonly remoteChanges: RemoteChange[] = [];

  applyArrivedChanges(nowMicros: number): this {
    while ((this.remoteChanges[0]?.arrivalMicros ?? Infinity) <= nowMicros) {
      const { key, newValue, overwrittenKeys } = this.remoteChanges.shift() as RemoteChange;
      if (overwrittenKeys.has(null)) continue;
      for (const changedKey of key === null ? this.items.keys() : [key]) {
        if (!overwrittenKeys.has(changedKey)) this.writeItem(changedKey, newValue);
      }
    }
    return this;
  }
}

/** Call it when `tab` gets the items of `area` from the browser's memory, without a read of the disk. */
function reportSharedItems(tab: Tab, area: StorageArea): void {
  if (area.items.size > 0) tab.runtime.emitEffect({ type: "report_shared_memory_read" });
}

class LocalStorage {
  readonly #area = new StorageArea();
  readonly #caches = new Map<Tab, CachedArea>();
  readonly #pendingEvents = new WeakMap<Tab, RemoteChange[]>();
  readonly #snapshots: SnapshotStore;
  /** The earliest time of the next commit. It is set once the items are loaded. */
  #allowedCommitMicros: number | undefined;

  constructor(profile: Profile) {
    this.#snapshots = new SnapshotStore(profile, "localStorage", {
      isSynced: false,
      getText: () => JSON.stringify([...this.#area.items]),
      reserveCommitTime: (nowMicros) => {
        const allowedMicros = this.#allowedCommitMicros ?? 0;
        this.#allowedCommitMicros = allowedMicros + MICROS_PER_COMMIT;
        return Math.max(nowMicros + MIN_COMMIT_DELAY_MICROS, allowedMicros);
      },
    });
    profile.events.on("tab_stopped", (tab) => this.#caches.delete(tab));
    profile.events.on("evicted", () => {
      for (const area of [this.#area, ...this.#caches.values()]) area.clearItems();
      for (const cache of this.#caches.values()) cache.remoteChanges.length = 0;
    });
  }

  createCache(tab: Tab): CachedArea {
    if (this.#allowedCommitMicros === undefined) {
      const items = JSON.parse(this.#snapshots.loadText(tab.page) ?? "[]") as [string, string][];
      for (const [key, value] of items) this.#area.writeItem(key, value);
      this.#allowedCommitMicros = tab.runtime.monotonicMicros;
    } else {
      reportSharedItems(tab, this.#area);
    }
    const cache = new CachedArea();
    for (const [key, value] of this.#area.items) cache.writeItem(key, value);
    this.#caches.set(tab, cache);
    return cache;
  }

  /** Passes a change of the cache of `tab` to the browser and to the other tabs. */
  publishChange(tab: Tab, { key, newValue }: Change): void {
    for (const earlier of this.#caches.get(tab)?.remoteChanges ?? [])
      earlier.overwrittenKeys.add(key);
    const change = key === null ? this.#area.clearItems() : this.#area.writeItem(key, newValue);
    if (!change) return;
    this.#snapshots.recordChange(tab);
    for (const receiver of tab.profile.tabs) {
      if (receiver === tab) continue;
      const { random, monotonicMicros } = tab.runtime;
      const delayIndex = random.generateUint32() % PROPAGATION_DELAYS_MILLIS.length;
      const arrivalMicros = monotonicMicros + (PROPAGATION_DELAYS_MILLIS[delayIndex] ?? 0) * 1000;
      const remoteChange: RemoteChange = { ...change, arrivalMicros, overwrittenKeys: new Set() };
      this.#caches.get(receiver)?.remoteChanges.push(remoteChange);
      tab.postTask(receiver, "storage event", () => {
        const queue = this.#pendingEvents.get(receiver) ?? [];
        this.#pendingEvents.set(receiver, queue);
        if (queue.push(remoteChange) === 1) dispatchEvents(receiver, queue);
      });
    }
  }
}

/** Dispatches the event of each change in `queue`, in order, once the change has arrived. */
function dispatchEvents(tab: Tab, queue: RemoteChange[]): void {
  const { global, runtime, timers } = tab.page;
  const dispatchRemaining = () => dispatchEvents(tab, queue);
  const delayMillis = Math.ceil(((queue[0]?.arrivalMicros ?? 0) - runtime.monotonicMicros) / 1000);
  if (delayMillis > 0)
    return void timers.startNamedTimer("storage event", dispatchRemaining, delayMillis);
  const storageArea: unknown = Reflect.get(global, "localStorage");
  const init = { ...queue.shift(), url: `${BACKEND_ORIGIN}/`, storageArea };
  if (queue.length > 0) tab.queueTask(dispatchRemaining);
  fireEvent(runtime.globalEvents, new StorageEvent("storage", init));
}

const createProfileStorage = (profile: Profile) => new LocalStorage(profile);
const createSessionAreas = () => new Map<string, StorageArea>();
const storageClasses = new WeakMap<RealmServices, { prototype: object }>();

export function getStorageClass(realm: RealmServices): { prototype: object } {
  const storageClass = storageClasses.get(realm) ?? createStorageClass();
  storageClasses.set(realm, storageClass);
  return storageClass;
}

export function createLocalStorage(realm: RealmServices): object {
  const tab = getTab(realm);
  const storage = tab.profile.getShared(createProfileStorage);
  const cache = storage.createCache(tab);
  return createStorage(getStorageClass(realm).prototype, {
    getArea: () => cache.applyArrivedChanges(realm.runtime.monotonicMicros),
    orderKeys: (keys) => shuffleNames(realm, keys),
    onChange: (change) => storage.publishChange(tab, change),
  });
}

/** It survives a reload, and also the closing of a tab that opens again, as with a restored tab. */
export function createSessionStorage(realm: RealmServices): object {
  const areas = getTab(realm).profile.getShared(createSessionAreas);
  const area = areas.get(realm.identity.name) ?? new StorageArea();
  areas.set(realm.identity.name, area);
  reportSharedItems(getTab(realm), area);
  return createStorage(getStorageClass(realm).prototype, {
    getArea: () => area,
    orderKeys: (keys) => shuffleNames(realm, keys),
  });
}
