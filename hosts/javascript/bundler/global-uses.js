/** A worker thread that gets the code of a bundle, and posts the uses of variables that need a check. */

import { parentPort, workerData } from "node:worker_threads";

import { parse } from "acorn";
import { analyze } from "eslint-scope";

import { MemberAliases } from "./member-aliases.js";
import { MISSING_NAME_PATTERNS } from "./missing-names.js";
import { walkTree } from "./syntax-tree.js";

/**
 * Adds the offset of a property such as `name` in `{ name }`, and that of an operand that need not exist.
 * @param {import("acorn").AnyNode} node @param {{ shorthands: Set<number>, tests: Set<number> }} offsets
 */
function collectOffsets(node, offsets) {
  if (node.type === "Property" && node.shorthand) offsets.shorthands.add(node.start);
  const isTest = node.type === "UnaryExpression" && ["typeof", "delete"].includes(node.operator);
  if (isTest && node.argument.type === "Identifier") offsets.tests.add(node.argument.start);
}

/**
 * An assignment that reads first, as in `count++`, needs no check, because the read throws.
 * @param {string} code @returns {import("./global-checks.js").GlobalUse[]}
 */
function listGlobalUses(code) {
  const program = parse(code, { ecmaVersion: "latest", ranges: true });
  const tree = /** @type {import("estree").Program} */ (/** @type {unknown} */ (program));
  const { globalScope, scopes } = analyze(tree, { ecmaVersion: 2022, ignoreEval: true });
  const missingPattern = MISSING_NAME_PATTERNS.get("globalThis");
  const references = (globalScope?.through ?? []).filter((reference) =>
    reference.isWrite()
      ? reference.isWriteOnly() && reference.from.isStrict
      : missingPattern?.test(reference.identifier.name),
  );
  const offsets = { shorthands: new Set(), tests: new Set() };
  const aliases = new MemberAliases(scopes);
  walkTree(program, (node) => {
    collectOffsets(node, offsets);
    aliases.visitNode(node);
  });
  // A target with a default value has two references.
  const uses = new Map(
    references.map((reference) => {
      const { name, start, end } = /** @type {import("acorn").Identifier} */ (reference.identifier);
      return [
        start,
        {
          name,
          start,
          end,
          isWrite: reference.isWrite(),
          isShorthand: offsets.shorthands.has(start),
        },
      ];
    }),
  );
  return [...uses.values(), ...aliases.listUses()]
    .filter(({ start }) => !offsets.tests.has(start))
    .sort((first, second) => first.start - second.start);
}

parentPort?.postMessage(listGlobalUses(String(workerData)));
