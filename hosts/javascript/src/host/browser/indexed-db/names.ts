/** A browser converts names and key paths to strings. The library keeps what it is given. */

import {
  FakeDOMStringList,
  IDBDatabase,
  IDBFactory,
  IDBObjectStore,
} from "fake-indexeddb:internals";

type Method = (this: unknown, ...parameters: unknown[]) => unknown;

type Converter = (value: unknown) => unknown;

function convertKeyPath(keyPath: unknown): unknown {
  const isSequence = typeof keyPath === "object" && keyPath !== null && Symbol.iterator in keyPath;
  return isSequence ? Array.from(keyPath as Iterable<unknown>, String) : String(keyPath);
}

function convertStoreOptions(options: unknown): unknown {
  const { keyPath = null, autoIncrement } = (options ?? {}) as Record<string, unknown>;
  return {
    keyPath: keyPath === null ? null : convertKeyPath(keyPath),
    autoIncrement: Boolean(autoIncrement),
  };
}

/** The methods whose first parameter is a name, and the converter of the second. */
const METHODS: [prototype: object, name: string, convertSecond?: Converter][] = [
  [FakeDOMStringList.prototype, "contains"],
  [IDBDatabase.prototype, "createObjectStore", convertStoreOptions],
  [IDBDatabase.prototype, "deleteObjectStore"],
  [IDBFactory.prototype, "deleteDatabase"],
  [IDBFactory.prototype, "open"],
  [IDBObjectStore.prototype, "createIndex", convertKeyPath],
  [IDBObjectStore.prototype, "deleteIndex"],
  [IDBObjectStore.prototype, "index"],
];

export function patchNameParameters(): void {
  for (const [prototype, name, convertSecond] of METHODS) {
    const original = Reflect.get(prototype, name) as Method;
    const method: Method = function (...parameters) {
      if (parameters.length > 0) parameters[0] = String(parameters[0]);
      if (parameters.length > 1 && convertSecond) parameters[1] = convertSecond(parameters[1]);
      return original.apply(this, parameters);
    };
    Reflect.set(prototype, name, method);
  }
}
