/**
 * Prints, as JSON, the mutations of the TypeScript file that the argument names: Stryker's, and the
 * deletion of each expression statement. Lines count from 1 and columns from 0.
 */

import { readFileSync } from "node:fs";
import process from "node:process";

import { parse } from "@babel/parser";
import { traverseFast } from "@babel/types";
import { Instrumenter } from "@stryker-mutator/instrumenter";

/** @typedef {ConstructorParameters<typeof Instrumenter>[0]} Logger */
/** @typedef {{ line: number, column: number }} Position */
/** @typedef {{ start: Position, end: Position, replacement: string }} Mutation */

/**
 * @param {string} name
 * @param {string} content
 * @returns {Promise<Mutation[]>}
 */
async function listStrykerMutations(name, content) {
  // Each method of the logger writes nothing, and reports its level as disabled.
  const logger = /** @type {Logger} */ (new Proxy({}, { get: () => () => false }));
  const options = { plugins: null, excludedMutations: [], ignorers: [] };
  const files = [{ name, content, mutate: true }];
  const { mutants } = await new Instrumenter(logger).instrument(files, options);
  return mutants.map(({ location: { start, end }, replacement }) => ({
    start: { line: start.line + 1, column: start.column },
    end: { line: end.line + 1, column: end.column },
    replacement,
  }));
}

/**
 * @param {string} content
 * @returns {Mutation[]}
 */
function listStatementDeletions(content) {
  /** @type {Mutation[]} */
  const deletions = [];
  traverseFast(parse(content, { sourceType: "module", plugins: ["typescript"] }), (node) => {
    if (node.type !== "ExpressionStatement" || !node.loc) return;
    deletions.push({ start: node.loc.start, end: node.loc.end, replacement: ";" });
  });
  return deletions;
}

const path = process.argv[2];
if (path === undefined) throw new Error("expected the path of a TypeScript file");
const content = readFileSync(path, "utf8");
const mutations = [
  ...(await listStrykerMutations(path, content)),
  ...listStatementDeletions(content),
];
process.stdout.write(JSON.stringify(mutations));
