/**
 * The work that is the same for every execution. The fork server does it once, and each fork inherits the
 * result. It compiles the engine's code, but must never run any of it. journal/javascript-starts.md has the gains.
 *
 * A process that is not forked does the same, because the depth of a stack overflow depends on what is compiled.
 */

import { setFlagsFromString } from "node:v8";
import { runInNewContext } from "node:vm";

import { addon } from "./addon.js";
import { listBundles } from "./bundle.js";
import { createSpareContexts } from "./contexts.js";
import * as lazyModules from "./lazy-modules.js";
import { getScript } from "./scripts.js";
import { prepareStreams } from "./web/shared.js";

/** The runner sets it for a process that is to become a fork server. */
const FORK_DESCRIPTOR_VARIABLE = "SYNCSIM_FORK_DESCRIPTOR";
/** The modules and globals of Node that most engines use, and that Node loads on first use. */
const NODE_MODULES = ["node:crypto", "node:http", "node:stream", "node:stream/web", "node:zlib"];
const NODE_GLOBALS = ["AbortController", "atob", "CustomEvent", "DOMException"];

function compileBundles(): void {
  for (const fileName of [...listBundles().map((bundle) => bundle.fileName), "indexed-db.js"]) {
    try {
      getScript(fileName);
    } catch {
      // The node that evaluates this bundle gets the same `SyntaxError`.
    }
  }
}

function loadModules(): void {
  for (const name of NODE_MODULES) process.getBuiltinModule(name);
  for (const name of NODE_GLOBALS) Reflect.get(globalThis, name);
  prepareStreams();
  for (const loadModule of Object.values(lazyModules)) loadModule();
  getScript("polyfills.js");
}

/** Each fork would otherwise copy the garbage, and move the survivors to the old generation. */
function collectGarbage(): void {
  setFlagsFromString("--expose-gc");
  const runCollector = runInNewContext("gc") as () => void;
  setFlagsFromString("--no-expose-gc");
  runCollector();
}

/** In a fork server, it returns only in each fork. Without the addon there are no forks, and nothing is prepared. */
export function prepareExecution(): void {
  if (!addon) return;
  // Such a build starts Node with `--no-lazy`, so V8 compiles every function of a script up to here.
  compileBundles();
  setFlagsFromString("--lazy");
  loadModules();
  createSpareContexts();
  collectGarbage();
  if (process.env[FORK_DESCRIPTOR_VARIABLE] !== undefined) addon.serveForks();
}
