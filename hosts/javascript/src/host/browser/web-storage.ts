/**
 * `localStorage` and `sessionStorage` as Chromium has them: the items are in the browser's memory.
 * All changes of `localStorage` are committed together after a delay that the engine cannot observe.
 * No sync of the engine commits them earlier, and a commit syncs nothing else.
 */

import type { RealmServices } from "../active-realm.js";
import { BACKEND_ORIGIN } from "../network/network.js";
import { getTab, type Profile } from "./profile.js";
import { SnapshotStore } from "./snapshot-store.js";

const MIN_COMMIT_DELAY_MILLIS = 5000;
/** Chromium limits an origin to 60 commits an hour, averaged since it opened the storage. */
const MILLIS_PER_COMMIT = 60_000;
/** The UTF-16 code units of all keys and values. */
const MAX_LENGTH = 5 * 2 ** 20;

/** Each field is `null` after `clear`. */
interface Change {
  key: string | null;
  oldValue: string | null;
  newValue: string | null;
}

export class StorageEvent extends Event {
  constructor(type: string, init: object = {}) {
    super(type);
    const defaults = { key: null, oldValue: null, newValue: null, url: "", storageArea: null };
    for (const [name, value] of Object.entries(defaults)) {
      Reflect.set(this, name, Reflect.get(init, name) ?? value);
    }
  }
}

class StorageArea {
  readonly items = new Map<string, string>();
  #totalLength = 0;

  /** Removes the item if `newValue` is `null`. Returns nothing if the item stays as it is. */
  writeItem(key: string, newValue: string | null): Change | undefined {
    const oldValue = this.items.get(key) ?? null;
    if (newValue === oldValue) return undefined;
    const getLength = (text: string | null) => (text === null ? 0 : key.length + text.length);
    const totalLength = this.#totalLength + getLength(newValue) - getLength(oldValue);
    if (totalLength > MAX_LENGTH) {
      throw new DOMException(`the value of "${key}" exceeds the quota`, "QuotaExceededError");
    }
    this.#totalLength = totalLength;
    if (newValue === null) this.items.delete(key);
    else this.items.set(key, newValue);
    return { key, oldValue, newValue };
  }

  clearItems(): Change | undefined {
    if (this.items.size === 0) return undefined;
    this.items.clear();
    this.#totalLength = 0;
    return { key: null, oldValue: null, newValue: null };
  }
}

class LocalArea extends StorageArea {
  readonly snapshots = new SnapshotStore("localStorage", () => JSON.stringify([...this.items]));
  #openedMicros: number | undefined;
  #commitCount = 0;
  #commitMicros = 0;

  open(realm: RealmServices): void {
    if (this.#openedMicros !== undefined) return this.scheduleCommit(realm);
    const items = JSON.parse(this.snapshots.loadText(realm) ?? "[]") as [string, string][];
    for (const [key, value] of items) this.writeItem(key, value);
    this.#openedMicros = realm.runtime.monotonicMicros;
  }

  /** Every tab sets a timer for the same time, because any of them may close before it. */
  scheduleCommit(realm: RealmServices): void {
    this.snapshots.scheduleCommit(realm, () => {
      const now = realm.runtime.monotonicMicros;
      if (this.#commitMicros <= now) {
        const allowedMicros =
          (this.#openedMicros ?? 0) + this.#commitCount++ * MILLIS_PER_COMMIT * 1000;
        this.#commitMicros = Math.max(now + MIN_COMMIT_DELAY_MILLIS * 1000, allowedMicros);
      }
      return Math.ceil((this.#commitMicros - now) / 1000);
    });
  }
}

function createLocalArea(profile: Profile): LocalArea {
  const area = new LocalArea();
  profile.events.on("evicted", () => area.clearItems());
  return area;
}

const createSessionAreas = () => new Map<string, StorageArea>();

function createStorage(area: StorageArea, onChange?: (change: Change) => void): object {
  const report = (change: Change | undefined): true => {
    if (change) onChange?.(change);
    return true;
  };
  const listKeys = (): string[] => [...area.items.keys()].sort();
  const storage = {
    get length(): number {
      return area.items.size;
    },
    key: (index: number): string | null => listKeys()[index] ?? null,
    getItem: (key: unknown): string | null => area.items.get(String(key)) ?? null,
    setItem: (key: unknown, value: unknown): void =>
      void report(area.writeItem(String(key), String(value))),
    removeItem: (key: unknown): void => void report(area.writeItem(String(key), null)),
    clear: (): void => void report(area.clearItems()),
  };
  return new Proxy(storage, {
    get: (_, key): unknown => Reflect.get(storage, key) ?? storage.getItem(key) ?? undefined,
    set: (_, key, value) => report(area.writeItem(String(key), String(value))),
    deleteProperty: (_, key) => report(area.writeItem(String(key), null)),
    has: (_, key) => key in storage || storage.getItem(key) !== null,
    ownKeys: listKeys,
    getOwnPropertyDescriptor(_, key) {
      const value = storage.getItem(key);
      return value === null ? undefined : { value, enumerable: true, configurable: true };
    },
  });
}

export function createLocalStorage(realm: RealmServices): object {
  const tab = getTab(realm);
  const area = tab.profile.getShared(createLocalArea);
  area.open(realm);
  const receiveChange = (page: RealmServices, change: Change): void => {
    area.scheduleCommit(page);
    const storageArea: unknown = Reflect.get(page.global, "localStorage");
    const init = { ...change, url: `${BACKEND_ORIGIN}/`, storageArea };
    page.runtime.globalEvents.dispatchEvent(new StorageEvent("storage", init));
  };
  return createStorage(area, (change) => {
    area.snapshots.recordChange();
    area.scheduleCommit(realm);
    for (const other of tab.profile.tabs) {
      if (other !== tab)
        tab.postTask(other, "storage event", () => receiveChange(other.page, change));
    }
  });
}

/** It survives a reload, and also the closing of a tab that opens again, as with a restored tab. */
export function createSessionStorage(realm: RealmServices): object {
  const areas = getTab(realm).profile.getShared(createSessionAreas);
  const area = areas.get(realm.identity.name) ?? new StorageArea();
  areas.set(realm.identity.name, area);
  return createStorage(area);
}
