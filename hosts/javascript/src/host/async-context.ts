/** Keeps the stores of `AsyncLocalStorage` across the callbacks that the simulation calls. */

import { AsyncResource } from "node:async_hooks";

export type AsyncContext = <Value>(callback: () => Value) => Value;

/** Returns a function that runs its callback in the asynchronous context of this call. */
export function captureAsyncContext(): AsyncContext {
  const resource = new AsyncResource("syncsim");
  return (callback) => resource.runInAsyncScope(callback);
}
