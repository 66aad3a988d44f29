/**
 * In strict code, an assignment to an undeclared variable throws. V8 omits that check if the global object
 * inherits from a proxy, as it does here, so the line of the bundle decides.
 */

import type { Bundle } from "./bundle.js";
import { findCallerLine } from "./stack.js";

/** The end of the line at which the bundler starts the strict part of a bundle. */
const STRICT_DIRECTIVE = '{ "use strict";';

/** A bundler for browsers may leave the CommonJS modules of a dependency sloppy. */
function isStrictLine(bundle: Bundle, line: number): boolean {
  if (bundle.platform === "browser") return !bundle.findLineStart(line).includes("node_modules/");
  return bundle.readLines().findIndex((text) => text.endsWith(STRICT_DIRECTIVE)) < line;
}

/** Returns true if `text` assigns to the variable `name`, and to no property that may have that name. */
function isVariableAssignment(text: string, name: string): boolean {
  const identifier = name.replaceAll("$", "\\$");
  const otherTarget = new RegExp(
    String.raw`\b(var|let|const) |\] \S*= |[."]${identifier}(?![\w$])`,
  );
  return new RegExp(String.raw`(?<![\w$])${identifier} = `).test(text) && !otherTarget.test(text);
}

/** Call it before the property `name` is added to `global`. */
export function checkGlobalAssignment(global: typeof globalThis, name: string): void {
  if (!/^[\w$]+$/.test(name)) return;
  const [bundle, line = 0] = findCallerLine(checkGlobalAssignment) ?? [];
  if (bundle && isVariableAssignment(bundle.readLine(line), name) && isStrictLine(bundle, line))
    throw new global.ReferenceError(`${name} is not defined`);
}
