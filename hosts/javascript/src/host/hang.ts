/** Starts the thread that locates a handler which never returns, if the runner may ask for that. */

import type { WatchdogSettings } from "./watchdog.js";

/** The variable with the pipe on which the runner asks. Most executions do not have it. */
const DESCRIPTOR_VARIABLE = "SYNCSIM_STACK_DESCRIPTOR";

/** Its one element is the ID of the request that is being handled. */
export const pendingRequestId = new Float64Array(new SharedArrayBuffer(8));

export function startWatchdog(): void {
  const descriptor = process.env[DESCRIPTOR_VARIABLE];
  if (descriptor === undefined) return;
  const workerData: WatchdogSettings = { descriptor: Number(descriptor), pendingRequestId };
  const { Worker } = process.getBuiltinModule("node:worker_threads");
  // Piping the worker's output would make stdout non-blocking.
  const options = { workerData, stdout: true, stderr: true };
  new Worker(`${__dirname}/watchdog.cjs`, options).on("error", console.error).unref();
}
