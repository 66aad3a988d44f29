/** Keeps the stores of `AsyncLocalStorage` across the callbacks that the simulation calls. */

import { AsyncLocalStorage, AsyncResource } from "node:async_hooks";

import { guardHostSetting } from "./isolation/host-objects.js";

export type AsyncContext = <Value>(callback: () => Value) => Value;

/** No store exists before an engine has loaded `node:async_hooks`. */
let isEnabled = false;

const runWithoutContext: AsyncContext = (callback) => callback();

/**
 * The only instance of Node's class. Node exposes its store as a property of each promise, so that store is an
 * empty, frozen key of `storesByContext`.
 */
const contextKeys = new AsyncLocalStorage<object | undefined>();
const storesByContext = new WeakMap<object, Map<object, unknown>>();

/** Each process numbers its resources from here, above the IDs that the host's start has used. */
const FIRST_ASYNC_ID = 2 ** 30;

interface AsyncWrapBinding {
  async_id_fields: Float64Array;
  constants: { kAsyncIdCounter: number };
}

/** Before Node 24, each promise has an ID as a property, which would count the promises of other processes. */
function separateAsyncIds(): void {
  const { noDeprecation } = process;
  let binding: AsyncWrapBinding;
  process.noDeprecation = true;
  try {
    binding = (Reflect.get(process, "binding") as (name: string) => AsyncWrapBinding)("async_wrap");
  } catch {
    // The versions without this binding give a promise no ID.
    return;
  } finally {
    process.noDeprecation = noDeprecation;
  }
  const fields = binding.async_id_fields;
  const index = binding.constants.kAsyncIdCounter;
  fields[index] = FIRST_ASYNC_ID;
  guardHostSetting({
    getValue: () => fields[index],
    setValue: (id) => (fields[index] = id as number),
  });
}

/** Call it within `changeHostObjects`. */
export function enableAsyncContexts(): void {
  if (!isEnabled) separateAsyncIds();
  isEnabled = true;
}

function findStores(): Map<object, unknown> | undefined {
  const contextKey = contextKeys.getStore();
  return contextKey && storesByContext.get(contextKey);
}

export function findAsyncStore(key: object): unknown {
  return findStores()?.get(key);
}

/** Sets the store of `key` for the rest of the running callback, and for the callbacks that it schedules. */
export function enterAsyncStore(key: object, store: unknown): void {
  const stores = new Map(findStores());
  if (store === undefined) stores.delete(key);
  else stores.set(key, store);
  const contextKey = Object.freeze(Object.create(null) as object);
  storesByContext.set(contextKey, stores);
  contextKeys.enterWith(contextKey);
}

/** Removes the stores that a task has left on the host's own resource, which every later task inherits. */
export function clearAsyncStores(): void {
  if (isEnabled && contextKeys.getStore()) contextKeys.enterWith(undefined);
}

/** Returns a function that runs its callback in the asynchronous context of this call. */
export function captureAsyncContext(): AsyncContext {
  if (!isEnabled) return runWithoutContext;
  const resource = new AsyncResource("syncsim");
  return (callback) => resource.runInAsyncScope(callback);
}

/** Returns a function that calls `callback` in the asynchronous context of this call. */
export function bindAsyncContext(callback: () => void): () => void {
  if (!isEnabled) return callback;
  const runInContext = captureAsyncContext();
  return () => runInContext(callback);
}
