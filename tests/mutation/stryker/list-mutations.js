/**
 * Prints, as JSON, the mutations of the TypeScript file that the argument names: Stryker's, and the
 * deletion of each expression statement. Lines count from 1 and columns from 0.
 */

import { readFileSync } from "node:fs";
import process from "node:process";

import { parse } from "@babel/parser";
import { Instrumenter } from "@stryker-mutator/instrumenter";

/** @typedef {{ line: number, column: number }} Position */
/** @typedef {{ start: Position, end: Position, replacement: string }} Mutation */

/**
 * @param {string} name
 * @param {string} content
 * @returns {Promise<Mutation[]>}
 */
async function listStrykerMutations(name, content) {
  const logger = { info() {}, debug() {}, isDebugEnabled: () => false };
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
 * @param {unknown} node
 * @returns {Mutation[]}
 */
function listStatementDeletions(node) {
  if (typeof node !== "object" || node === null) return [];
  const deletions = Object.values(node).flatMap(listStatementDeletions);
  if (node.type !== "ExpressionStatement") return deletions;
  return [{ start: node.loc.start, end: node.loc.end, replacement: ";" }, ...deletions];
}

const path = process.argv[2];
const content = readFileSync(path, "utf8");
const tree = parse(content, { sourceType: "module", plugins: ["typescript"] });
const mutations = [...(await listStrykerMutations(path, content)), ...listStatementDeletions(tree)];
process.stdout.write(JSON.stringify(mutations));
