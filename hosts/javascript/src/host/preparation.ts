/**
 * The work that is the same for every execution. The fork server does it once, and each fork inherits the
 * result. It compiles the engine's code, but must never run any of it. journal/javascript-starts.md has the gains.
 *
 * A process that is not forked does the same, because the depth of a stack overflow depends on what is compiled.
 */

import { readFileSync } from "node:fs";
import { setFlagsFromString } from "node:v8";
import { runInNewContext } from "node:vm";

import { addon } from "./addon.js";
import { listBundles } from "./bundle.js";
import { createSpareContexts } from "./contexts.js";
import { changeHostObjects, collectHostChanges } from "./isolation/host-objects.js";
import * as lazyModules from "./lazy-modules.js";
import { getGuardedModule } from "./node/modules.js";
import { Runtime } from "./runtime.js";
import { getScript } from "./scripts.js";
import { loadLazyGlobals, prepareStreams } from "./web/shared.js";
import { precompileWasmModules } from "./web/wasm-costs.js";

/** The runner sets it for a process that is to become a fork server. */
const FORK_DESCRIPTOR_VARIABLE = "SYNCSIM_FORK_DESCRIPTOR";
const MODULE_IMPORT_PATTERN = /\bsyncsimImports\.loadModule\("([\w/]+)"\)/g;
/** Loading one of these has no effect that an engine can see. Others may print a warning. */
const PRELOADABLE_MODULES =
  /^(assert|async_hooks|buffer|crypto|dns|events|fs|https?|net|os|path|perf_hooks|querystring|stream|string_decoder|timers|tls|tty|url|util|zlib)(\/|$)/;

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
  // The `undici` of Node 22.9 reads the clock while it loads. This runtime has the time 0, and runs no task.
  new Runtime("node").startHandler(0, () => undefined);
  prepareStreams();
  const code = listBundles()
    .map((bundle) => readFileSync(bundle.fileName, "utf8"))
    .join();
  for (const [, name = ""] of code.matchAll(MODULE_IMPORT_PATTERN))
    if (PRELOADABLE_MODULES.test(name)) getGuardedModule(name);
  loadLazyGlobals(code.includes("FormData"));
  for (const loadModule of Object.values(lazyModules)) loadModule();
  // Each execution asks whether Node's `performance` has a member, which loads nine modules.
  changeHostObjects(() => performance);
  getScript("polyfills.js");
  // V8 keeps the subject of the last match, and each fork would copy it.
  /./.test(".");
}

/** Each fork would otherwise copy the garbage, and move the survivors to the old generation. */
function collectGarbage(): void {
  setFlagsFromString("--expose-gc");
  const runCollector = runInNewContext("gc") as (options?: { type: "minor" }) => void;
  setFlagsFromString("--no-expose-gc");
  // V8 would fill the gaps between the guarded objects with data that changes, which unprotects their pages.
  setFlagsFromString("--compact-on-every-full-gc");
  for (let count = 0; count < 2; count++) runCollector();
  setFlagsFromString("--no-compact-on-every-full-gc");
  // The write tracker protects the pages of the old generation once two scavenges have passed.
  for (let count = 0; count < 2; count++) {
    runCollector({ type: "minor" });
    collectHostChanges();
  }
}

/** In a fork server, it returns only in each fork. Without the addon there are no forks, and nothing is prepared. */
export function prepareExecution(): void {
  if (!addon) return;
  addon.interceptBackgroundTasks();
  // Such a build starts Node with `--no-lazy --always-sparkplug`, so the whole host has baseline code. For a bundle,
  // that would make each context allocate feedback for every function that it calls once.
  setFlagsFromString("--no-always-sparkplug");
  compileBundles();
  setFlagsFromString("--lazy");
  loadModules();
  precompileWasmModules();
  createSpareContexts();
  collectGarbage();
  // A job posts no further task while an earlier one is pending.
  addon.runBackgroundTasks();
  // Node's shutdown joins its other threads, which aborts or blocks a fork.
  process.on("exit", addon.exitProcess);
  if (process.env[FORK_DESCRIPTOR_VARIABLE] !== undefined) addon.serveForks();
}
