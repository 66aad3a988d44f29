/** Keeps the stores of `AsyncLocalStorage` across the callbacks that the simulation calls. */

import { AsyncResource } from "node:async_hooks";

export type AsyncContext = <Value>(callback: () => Value) => Value;

/** No store exists before an engine has loaded `node:async_hooks`. */
let isEnabled = false;

const runWithoutContext: AsyncContext = (callback) => callback();

export function enableAsyncContexts(): void {
  isEnabled = true;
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
