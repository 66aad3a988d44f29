/** The items of `localStorage` or `sessionStorage`, and the `Storage` object that exposes them. */

import { createDomException } from "../web/dom-exception.js";

/** The UTF-16 code units of all keys and values. */
const MAX_LENGTH = 5 * 2 ** 20;

/** Each field is `null` after `clear`. */
export interface Change {
  key: string | null;
  oldValue: string | null;
  newValue: string | null;
}

export class StorageArea {
  readonly items = new Map<string, string>();
  #totalLength = 0;

  checkQuota(key: string, newValue: string): void {
    const growth = this.#computeGrowth(key, newValue);
    if (growth <= 0 || this.#totalLength + growth <= MAX_LENGTH) return;
    throw createDomException(`the value of "${key}" exceeds the quota`, "QuotaExceededError");
  }

  /** Removes the item if `newValue` is `null`. Returns nothing if the item stays as it is. */
  writeItem(key: string, newValue: string | null): Change | undefined {
    const oldValue = this.items.get(key) ?? null;
    if (newValue === oldValue) return undefined;
    this.#totalLength += this.#computeGrowth(key, newValue);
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

  #computeGrowth(key: string, newValue: string | null): number {
    const getLength = (text: string | null) => (text === null ? 0 : key.length + text.length);
    return getLength(newValue) - getLength(this.items.get(key) ?? null);
  }
}

export interface StorageBinding {
  getArea(): StorageArea;
  orderKeys(keys: Iterable<string>): string[];
  onChange?(change: Change): void;
}

const bindings = new WeakMap<object, StorageBinding>();

function getBinding(storage: object): StorageBinding {
  const binding = bindings.get(storage);
  if (!binding) throw new TypeError("Illegal invocation");
  return binding;
}

const getArea = (storage: object): StorageArea => getBinding(storage).getArea();

function reportChange(storage: object, change: Change | undefined): void {
  if (change) bindings.get(storage)?.onChange?.(change);
}

function writeItem(storage: object, key: string, value: string | null): true {
  const area = getArea(storage);
  if (value !== null) area.checkQuota(key, value);
  reportChange(storage, area.writeItem(key, value));
  return true;
}

function readArgument(parameters: unknown[], index: number): string {
  if (index < parameters.length) return String(parameters[index]);
  throw new TypeError(`${index + 1} arguments are required, but ${parameters.length} are present`);
}

const listKeys = (storage: object): string[] =>
  getBinding(storage).orderKeys(getArea(storage).items.keys());

/** Each realm has its own class, because libraries patch `Storage.prototype`. */
export function createStorageClass(): { prototype: object } {
  return class Storage {
    get length(): number {
      return getArea(this).items.size;
    }

    key(...parameters: unknown[]): string | null {
      return listKeys(this)[Number(readArgument(parameters, 0)) >>> 0] ?? null;
    }

    getItem(...parameters: unknown[]): string | null {
      return getArea(this).items.get(readArgument(parameters, 0)) ?? null;
    }

    setItem(...parameters: unknown[]): void {
      writeItem(this, readArgument(parameters, 0), readArgument(parameters, 1));
    }

    removeItem(...parameters: unknown[]): void {
      writeItem(this, readArgument(parameters, 0), null);
    }

    clear(): void {
      reportChange(this, getArea(this).clearItems());
    }
  };
}

/** An item is also a property, unless `prototype` has a member of that name. */
export function createStorage(prototype: object, binding: StorageBinding): object {
  const findItem = (key: string | symbol) =>
    typeof key === "string" && !(key in prototype) ? binding.getArea().items.get(key) : undefined;
  const storage: object = new Proxy(Object.create(prototype) as object, {
    get: (target, key): unknown => findItem(key) ?? Reflect.get(target, key, storage),
    has: (target, key) => key in target || findItem(key) !== undefined,
    set: (target, key, value) =>
      typeof key === "string"
        ? writeItem(storage, key, String(value))
        : Reflect.set(target, key, value),
    defineProperty: (target, key, descriptor) =>
      typeof key === "string"
        ? "value" in descriptor && writeItem(storage, key, String(descriptor.value))
        : Reflect.defineProperty(target, key, descriptor),
    deleteProperty: (target, key) =>
      typeof key === "string" ? writeItem(storage, key, null) : Reflect.deleteProperty(target, key),
    ownKeys: (target) => [...listKeys(storage), ...Reflect.ownKeys(target)],
    getOwnPropertyDescriptor(target, key) {
      const value = findItem(key);
      if (value === undefined) return Reflect.getOwnPropertyDescriptor(target, key);
      return { value, writable: true, enumerable: true, configurable: true };
    },
  });
  bindings.set(storage, binding);
  return storage;
}
