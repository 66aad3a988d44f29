/** A worker thread that gets the code of a bundle, and posts the undeclared targets of its assignments. */

import { parentPort, workerData } from "node:worker_threads";

import { parse } from "acorn";
import { analyze } from "eslint-scope";

/**
 * Adds the offset of each property such as `name` in `({ name } = source)` beneath `node` to `offsets`.
 * @param {unknown} node @param {Set<number>} offsets
 */
function collectShorthandOffsets(node, offsets) {
  if (typeof node !== "object" || node === null) return offsets;
  const { shorthand, start } = /** @type {import("acorn").Property} */ (node);
  if (shorthand) offsets.add(start);
  for (const child of Object.values(node)) collectShorthandOffsets(child, offsets);
  return offsets;
}

/**
 * Returns the identifiers that strict code assigns to without declaring them. One that is read first, as in
 * `count++`, needs no check, because the read throws.
 * @param {import("acorn").Program} program
 */
function listGlobalTargets(program) {
  const tree = /** @type {import("estree").Program} */ (/** @type {unknown} */ (program));
  const { globalScope } = analyze(tree, { ecmaVersion: 2022, ignoreEval: true });
  const identifiers = (globalScope?.through ?? [])
    .filter((reference) => reference.isWriteOnly() && reference.from.isStrict)
    .map(({ identifier }) => /** @type {import("acorn").Identifier} */ (identifier));
  // A target with a default value has two references.
  return [...new Set(identifiers)].sort((first, second) => first.start - second.start);
}

const program = parse(String(workerData), { ecmaVersion: "latest", ranges: true });
const identifiers = listGlobalTargets(program);
const shorthandOffsets = collectShorthandOffsets(identifiers.length > 0 && program, new Set());
parentPort?.postMessage(
  identifiers.map(({ name, start }) => ({ name, start, isShorthand: shorthandOffsets.has(start) })),
);
