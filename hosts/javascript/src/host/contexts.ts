/** New `vm` contexts, with the globals that are the same for every node. */

import * as vm from "node:vm";

import { getActiveRuntime } from "./runtime.js";
import { filterCallSites } from "./stack.js";
import { replaceWallClock } from "./web/clocks.js";
import { installPortableBuiltins } from "./web/language.js";
import { installSharedGlobals } from "./web/shared.js";

/** The node starts of most small plans. Each context makes a fork slightly more expensive. */
const SPARE_CONTEXT_COUNT = 16;

/** No code of the engine has run in these. */
const spareContexts: (typeof globalThis)[] = [];

/** Returns the global object of a new context that has only V8's own globals. */
export function createBareContext(): typeof globalThis {
  // An ordinary global object is several times faster to access than a contextified one.
  return vm.createContext(vm.constants.DONT_CONTEXTIFY) as typeof globalThis;
}

function createNewContext(): typeof globalThis {
  return prepareContext(createBareContext());
}

export function prepareContext(global: typeof globalThis): typeof globalThis {
  installSharedGlobals(global);
  installPortableBuiltins(global);
  replaceWallClock(global, getActiveRuntime);
  filterCallSites(global.Error);
  return global;
}

/** Prepares the contexts of the first nodes, so that no fork has to. */
export function createSpareContexts(): void {
  while (spareContexts.length < SPARE_CONTEXT_COUNT) spareContexts.push(createNewContext());
}

/** Returns the global object of an unused context. */
export function createContext(): typeof globalThis {
  return spareContexts.pop() ?? createNewContext();
}
