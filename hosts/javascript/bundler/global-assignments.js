/**
 * In strict code, an assignment to an undeclared variable throws. V8 omits that check if the global object
 * inherits from a proxy, as it does in the host, so each such assignment is redirected to an object that checks.
 */

import { parse } from "acorn";
import { analyze } from "eslint-scope";

const CHECKED_GLOBALS = "syncsimImports.checkedGlobals";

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

/**
 * Redirects the assignments of `code`, except in the lines for which `isExempt` holds. The lines keep their
 * numbers, which count from 0 here.
 * @param {string} code @param {(line: number, column: number) => boolean} isExempt
 */
export function checkGlobalAssignments(code, isExempt) {
  const program = parse(code, { ecmaVersion: "latest", ranges: true });
  const targets = listGlobalTargets(program);
  if (targets.length === 0) return code;
  const shorthandOffsets = collectShorthandOffsets(program, new Set());
  let output = "";
  let copiedLength = 0;
  for (const { name, start } of targets) {
    const lines = code.slice(0, start).split("\n");
    if (isExempt(lines.length - 1, lines.at(-1)?.length ?? 0)) continue;
    const key = shorthandOffsets.has(start) ? `${name}: ` : "";
    output += `${code.slice(copiedLength, start)}${key}${CHECKED_GLOBALS}.`;
    copiedLength = start;
  }
  return output + code.slice(copiedLength);
}
