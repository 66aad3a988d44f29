/**
 * Chooses what the line coverage of a build measures: each line of the project's own sources, and each
 * function of its dependencies. `coverage.json` has the lines, and their offsets in the bundles.
 */

import { readFileSync, writeFileSync } from "node:fs";
import path from "node:path";

const COVERAGE_VERSION = 1;
const MODULE_FUNCTION_NAME = "(module)";
/** Generated code, and the SDK. */
const EXCLUDED_SOURCE_PATTERN = /^syncsim:|(^|\/)\.syncsim\/sdk\/(?!node_modules\/)/;
const DEPENDENCY_PATTERN = /(^|\/)node_modules\//;
/** A line that only closes or continues a block, is a comment, or is empty. */
const NO_CODE_PATTERN = /^\s*([})\]]|\/\/|\/\*|\*|$)/;
const KEYWORD_PATTERN = /^(if|for|while|switch|catch|with|function|return|await)$/;
/** esbuild prints a declaration's header on one line. It runs only if the function is called. */
const DECLARATION_PATTERN = /^\s*(?:(?:static|async|function\*?|get|set) |\*)*(#?[\w$]+)\(.*\) \{$/;
/** A function that is the value of a variable, a field or a property. */
const ASSIGNMENT_PATTERN =
  /(#?[\w$]+)(?: =|:) (?:async )?(?:\(.*\) =>|function\*?(?: [\w$]+)?\(.*\)) \{$/;

/**
 * @typedef {object} CoverageLine
 * @property {string} function
 * @property {string} location
 * @property {boolean} is_engine_code
 */

/** @typedef {{ name: string, indentation: number, lineCount: number }} Scope */

/**
 * Yields each line of `code` that has a statement or a part of one, with the function around it. An anonymous
 * function counts as part of that. esbuild indents every block, so no parser is needed.
 * @param {string} code
 */
function* listCodeLines(code) {
  /** @type {Scope} */
  const moduleScope = { name: MODULE_FUNCTION_NAME, indentation: -1, lineCount: 0 };
  /** @type {Scope[]} */
  const scopes = [];
  let lineOffset = 0;
  for (const [index, text] of code.split("\n").entries()) {
    const indentation = text.search(/\S/);
    const offset = lineOffset + indentation;
    lineOffset += text.length + 1;
    while (indentation >= 0 && indentation <= (scopes.at(-1) ?? moduleScope).indentation)
      scopes.pop();
    if (NO_CODE_PATTERN.test(text)) continue;
    const scope = scopes.at(-1) ?? moduleScope;
    const declaredName = DECLARATION_PATTERN.exec(text)?.[1];
    const isDeclaration =
      !!declaredName && !KEYWORD_PATTERN.test(declaredName) && !text.includes(", function");
    const name = isDeclaration ? declaredName : ASSIGNMENT_PATTERN.exec(text)?.[1];
    if (name) scopes.push({ name, indentation, lineCount: 0 });
    if (isDeclaration) continue;
    const startsFunction = scope.lineCount++ === 0 && scope !== moduleScope;
    yield { index, offset, functionName: scope.name, startsFunction };
  }
}

/**
 * Writes `coverage.json` for the bundles and line tables in `outputDirectory`.
 * @param {string} outputDirectory @param {Record<string, { sources: string[] }>} bundles
 */
export function writeCoverageMap(outputDirectory, bundles) {
  /** @type {CoverageLine[]} */
  const lines = [];
  /** For each bundle, ascending offsets in UTF-16 code units, each with its index into `lines`. */
  const points = /** @type {Record<string, [offset: number, lineIndex: number][]>} */ ({});
  const lineIndexes = /** @type {Map<string, number>} */ (new Map());
  for (const [fileName, { sources }] of Object.entries(bundles)) {
    const file = path.join(outputDirectory, fileName);
    const lineTable = new Uint32Array(new Uint8Array(readFileSync(`${file}.lines`)).buffer);
    const bundlePoints = (points[fileName] ??= []);
    for (const line of listCodeLines(readFileSync(file, "utf8"))) {
      const source = sources[lineTable[3 * line.index] ?? sources.length];
      if (source === undefined || EXCLUDED_SOURCE_PATTERN.test(source)) continue;
      const isEngineCode = !DEPENDENCY_PATTERN.test(source);
      if (!isEngineCode && !line.startsFunction) continue;
      const location = `${source}:${String(lineTable[3 * line.index + 1])}`;
      if (!lineIndexes.has(location)) {
        lineIndexes.set(location, lines.length);
        lines.push({ function: line.functionName, location, is_engine_code: isEngineCode });
      }
      bundlePoints.push([line.offset, lineIndexes.get(location) ?? 0]);
    }
  }
  const map = { version: COVERAGE_VERSION, lines, points };
  writeFileSync(path.join(outputDirectory, "coverage.json"), JSON.stringify(map));
}
