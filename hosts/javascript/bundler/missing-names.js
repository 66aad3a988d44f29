/** The names of the globals and members that the simulation may lack, from the tables of the host. */

import { readFileSync } from "node:fs";

/** @param {string} fileName */
function readTable(fileName) {
  /** @type {unknown} */
  const table = JSON.parse(
    readFileSync(new URL(`../src/host/${fileName}`, import.meta.url), "utf8"),
  );
  return /** @type {Record<string, string>} */ (table);
}

const memberTable = readTable("missing-members.json");
const globalPatterns = [...Object.keys(readTable("missing-globals.json")), memberTable.globalThis];

/** By the name of the owner, which is `globalThis` for a global. */
export const MISSING_NAME_PATTERNS = new Map(
  Object.entries({ ...memberTable, globalThis: globalPatterns.join("|") }).map(
    ([owner, pattern]) => [owner, new RegExp(`^(${pattern})$`)],
  ),
);
