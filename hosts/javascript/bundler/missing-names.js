/** The names of the globals and members that the simulation may lack, from the tables of the host. */

import { readFileSync } from "node:fs";

/** @param {string} fileName @returns {unknown} */
function readTable(fileName) {
  return JSON.parse(readFileSync(new URL(`../src/host/${fileName}`, import.meta.url), "utf8"));
}

const globalTable = /** @type {Record<string, string>} */ (readTable("missing-globals.json"));
const nameTable = /** @type {Record<string, Record<string, string>>} */ (
  readTable("missing-names.json")
);
const patternsByOwner = new Map([["globalThis", Object.keys(globalTable)]]);
for (const [owner, members] of Object.values(nameTable).flatMap((scope) => Object.entries(scope))) {
  patternsByOwner.set(owner, [...(patternsByOwner.get(owner) ?? []), ...members.split(" ")]);
}

/** By the name of the owner, which is `globalThis` for a global. Each pattern covers all scopes. */
export const MISSING_NAME_PATTERNS = new Map(
  [...patternsByOwner].map(([owner, patterns]) => [owner, new RegExp(`^(${patterns.join("|")})$`)]),
);
