/** Runs an analysis of a bundle's syntax tree on a thread with a large stack. */

import { once } from "node:events";
import { Worker } from "node:worker_threads";

/** An analysis recurses once for each operand of a chain such as `a + b + c`, and generated code has long ones. */
const STACK_SIZE_MEGABYTES = 256;

/** Returns what the module `fileName` of the bundler posts for `code`. @param {string} fileName @param {string} code */
export async function analyzeInWorker(fileName, code) {
  const options = { workerData: code, resourceLimits: { stackSizeMb: STACK_SIZE_MEGABYTES } };
  const worker = new Worker(new URL(fileName, import.meta.url), options);
  /** @type {unknown[]} */
  const messages = await once(worker, "message");
  return messages[0];
}
