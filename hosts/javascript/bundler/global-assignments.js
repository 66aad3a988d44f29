/**
 * In strict code, an assignment to an undeclared variable throws. V8 omits that check if the global object
 * inherits from a proxy, as it does in the host, so each such assignment is redirected to an object that checks.
 */

import { once } from "node:events";
import { Worker } from "node:worker_threads";

const CHECKED_GLOBALS = "syncsimImports.checkedGlobals";
/** The analysis recurses once for each operand of a chain such as `a + b + c`, and generated code has long ones. */
const STACK_SIZE_MEGABYTES = 256;

/** @param {string} code */
async function listGlobalTargets(code) {
  const options = { workerData: code, resourceLimits: { stackSizeMb: STACK_SIZE_MEGABYTES } };
  const worker = new Worker(new URL("global-targets.js", import.meta.url), options);
  /** @type {unknown[]} */
  const messages = await once(worker, "message");
  return /** @type {{ name: string, start: number, isShorthand: boolean }[]} */ (messages[0]);
}

/**
 * Redirects the assignments of `code`, except in the lines for which `isExempt` holds. The lines keep their
 * numbers, which count from 0 here.
 * @param {string} code @param {(line: number, column: number) => boolean} isExempt
 */
export async function checkGlobalAssignments(code, isExempt) {
  let output = "";
  let copiedLength = 0;
  for (const { name, start, isShorthand } of await listGlobalTargets(code)) {
    const lines = code.slice(0, start).split("\n");
    if (isExempt(lines.length - 1, lines.at(-1)?.length ?? 0)) continue;
    const key = isShorthand ? `${name}: ` : "";
    output += `${code.slice(copiedLength, start)}${key}${CHECKED_GLOBALS}.`;
    copiedLength = start;
  }
  return output + code.slice(copiedLength);
}
