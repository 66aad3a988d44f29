/** A worker thread that gets the code of a bundle, and posts the uses of undeclared variables that need a check. */

import { readFileSync } from "node:fs";
import { parentPort, workerData } from "node:worker_threads";

import { parse } from "acorn";
import { analyze } from "eslint-scope";

/** Returns the pattern of the names of a browser's globals that the simulation may lack. */
function loadMissingPattern() {
  /** @type {unknown} */
  const table = JSON.parse(
    readFileSync(new URL("../src/host/missing-globals.json", import.meta.url), "utf8"),
  );
  return new RegExp(`^(${Object.keys(/** @type {object} */ (table)).join("|")})$`);
}

/**
 * Adds the offsets of the properties such as `name` in `{ name }` beneath `node`, and those of the operands that
 * need not exist.
 * @param {unknown} node @param {{ shorthands: Set<number>, tests: Set<number> }} offsets
 */
function collectOffsets(node, offsets) {
  if (typeof node !== "object" || node === null) return;
  const syntax = /** @type {import("acorn").AnyNode} */ (node);
  if (syntax.type === "Property" && syntax.shorthand) offsets.shorthands.add(syntax.start);
  const isTest =
    syntax.type === "UnaryExpression" && ["typeof", "delete"].includes(syntax.operator);
  if (isTest && syntax.argument.type === "Identifier") offsets.tests.add(syntax.argument.start);
  for (const child of Object.values(node)) collectOffsets(child, offsets);
}

/**
 * An assignment that reads first, as in `count++`, needs no check, because the read throws.
 * @param {string} code @returns {import("./global-checks.js").GlobalUse[]}
 */
function listGlobalUses(code) {
  const program = parse(code, { ecmaVersion: "latest", ranges: true });
  const tree = /** @type {import("estree").Program} */ (/** @type {unknown} */ (program));
  const { globalScope } = analyze(tree, { ecmaVersion: 2022, ignoreEval: true });
  const missingPattern = loadMissingPattern();
  const references = (globalScope?.through ?? []).filter((reference) =>
    reference.isWrite()
      ? reference.isWriteOnly() && reference.from.isStrict
      : missingPattern.test(reference.identifier.name),
  );
  const offsets = { shorthands: new Set(), tests: new Set() };
  if (references.length > 0) collectOffsets(program, offsets);
  // A target with a default value has two references.
  const uses = new Map(
    references.map((reference) => {
      const { name, start } = /** @type {import("acorn").Identifier} */ (reference.identifier);
      return [
        start,
        { name, start, isWrite: reference.isWrite(), isShorthand: offsets.shorthands.has(start) },
      ];
    }),
  );
  return [...uses.values()]
    .filter(({ start }) => !offsets.tests.has(start))
    .sort((first, second) => first.start - second.start);
}

parentPort?.postMessage(listGlobalUses(String(workerData)));
