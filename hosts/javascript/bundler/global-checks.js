/**
 * Adds the checks of src/host/checked-globals.ts to the uses of undeclared variables, and those of
 * src/host/caught-missing-api.ts to the uses of variables that may hold missing `members`.
 *
 * In strict code, an assignment to one throws. V8 omits that check if the global object inherits from a proxy,
 * as it does in the host. That proxy also cannot tell the read of a missing global from a test with `typeof`.
 */

import { analyzeInWorker } from "./analysis-worker.js";

/** @typedef {{ name: string, start: number, end: number, isWrite?: boolean, isShorthand?: boolean, members?: string[] }} GlobalUse */

/** It is false where the engine evaluates the text of a function again. */
const IMPORTS_TEST = 'typeof syncsimImports === "object"';

/** @param {string} code */
async function listGlobalUses(code) {
  return /** @type {GlobalUse[]} */ (await analyzeInWorker("global-uses.js", code));
}

/**
 * The lines keep their numbers, which count from 0 here.
 * @param {string} code
 * @param {(line: number, column: number) => boolean} mayBeSloppy Exempts the assignment at a position.
 */
export async function addGlobalChecks(code, mayBeSloppy) {
  let output = "";
  let copiedLength = 0;
  for (const { name, start, end, isWrite, isShorthand, members } of await listGlobalUses(code)) {
    const lines = isWrite ? code.slice(0, start).split("\n") : [];
    if (isWrite && mayBeSloppy(lines.length - 1, lines.at(-1)?.length ?? 0)) continue;
    output += code.slice(copiedLength, start) + (isShorthand ? `${name}: ` : "");
    const check = members
      ? `checkAliasUse(${name}, ${JSON.stringify(members)})`
      : `checkGlobalRead("${name}")`;
    output += isWrite
      ? "syncsimImports.checkedGlobals."
      : `(${IMPORTS_TEST} && syncsimImports.${check}, ${name})`;
    copiedLength = isWrite ? start : end;
  }
  return output + code.slice(copiedLength);
}
