/**
 * Rejects an assignment to an undeclared variable in strict code from `eval` or `new Function`, which the
 * bundler cannot check.
 *
 * The creation of a global reaches the proxy that the global object inherits from. V8 passes the same arguments for
 * `name = 1` and `globalThis.name = 1`, so the source at the caller's position decides.
 */

import type { Session } from "node:inspector";
import { Script } from "node:vm";

import type { RealmServices } from "./active-realm.js";
import { checkGlobalWrite } from "./checked-globals.js";
import { captureCallSites } from "./stack.js";

/** White space, comments and closing parentheses. */
const GAP_PATTERN = String.raw`(?:[\s)]|/\*(?:(?!\*/)[^])*\*/|//.*\n)*`;

let session: Session | undefined;
/** By the hash of the script. */
const scriptIds = new Map<string, string>();

/** The session is never closed, because that would discard the counters of block coverage. */
function startDebugger(): Session {
  const newSession = new (process.getBuiltinModule("node:inspector").Session)();
  newSession.connect();
  newSession.on("Debugger.scriptParsed", ({ params }) => {
    scriptIds.set(params.hash, params.scriptId);
  });
  newSession.post("Debugger.enable");
  newSession.post("Debugger.setSkipAllPauses", { skip: true });
  return newSession;
}

/** Only the debugger has the source of evaluated code. A session of the same thread answers at once. */
function readScriptSource(hash: string): string {
  let source = "";
  session ??= startDebugger();
  const scriptId = scriptIds.get(hash) ?? "";
  session.post("Debugger.getScriptSource", { scriptId }, (error, result) => {
    if (!error) source = result.scriptSource;
  });
  return source;
}

/** V8 hides the function and the receiver of a strict frame. */
function isStrictEvaluation(callSite: NodeJS.CallSite): boolean {
  return callSite.isEval() && !callSite.getFunction() && callSite.getThis() === undefined;
}

function findSyntaxError(source: string): string | undefined {
  try {
    new Script(source);
    return undefined;
  } catch (error) {
    return (error as Error).message;
  }
}

/** Returns true if the store at `callSite` has the variable `name` as its target, and not a property. */
function isVariableTarget(callSite: NodeJS.CallSite, name: string): boolean {
  if (!/^[\w$]+$/.test(name)) return false;
  const source = readScriptSource(callSite.getScriptHash());
  const word = String.raw`(?<![\w$])(${name.replaceAll("$", "\\$")})(?![\w$])`;
  // The position is that of the operator, or that of the target in a loop or a pattern.
  const pattern = new RegExp(String.raw`(?<=${word}${GAP_PATTERN})=|(?:\.\.\.\s*)?${word}`, "dy");
  pattern.lastIndex = callSite.getPosition();
  const indices = pattern.exec(source)?.indices;
  const [start, end] = indices?.[1] ?? indices?.[2] ?? [];
  if (start === undefined) return false;
  // Strict code may read `eval` and use it as a key, but assigning to it is a syntax error.
  const changedSource = `${source.slice(0, start)}eval${source.slice(end)}`;
  // A direct `eval` inherits strict mode, and may use `super` and private names.
  const wrapInClass = (text: string) => `(class extends Object { constructor() { ${text}\n} })`;
  return [String, wrapInClass].some(
    (wrap) => findSyntaxError(wrap(changedSource)) !== findSyntaxError(wrap(source)),
  );
}

/** Returns the `set` trap for the prototype of the global object of `realm`. */
export function createAssignmentTrap(realm: RealmServices): ProxyHandler<object>["set"] {
  return function setGlobal(prototype, name, value, receiver): boolean {
    const [callSite] = captureCallSites(setGlobal, 1);
    const needsCheck = typeof name === "string" && callSite && isStrictEvaluation(callSite);
    if (needsCheck && isVariableTarget(callSite, name)) checkGlobalWrite(realm, name);
    return Reflect.set(prototype, name, value, receiver);
  };
}
