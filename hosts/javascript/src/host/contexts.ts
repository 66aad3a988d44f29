/** New `vm` contexts, with the globals that are the same for every node. */

import * as vm from "node:vm";

import { filterCallSites } from "./stack.js";
import { installPortableBuiltins } from "./web/language.js";
import { installSharedGlobals } from "./web/shared.js";

/** The node starts of most small plans. Each context makes a fork slightly more expensive. */
const SPARE_CONTEXT_COUNT = 16;

/** No code of the engine has run in these. */
const spareContexts: (typeof globalThis)[] = [];

function createNewContext(): typeof globalThis {
  // An ordinary global object is several times faster to access than a contextified one.
  const global = vm.createContext(vm.constants.DONT_CONTEXTIFY) as typeof globalThis;
  installSharedGlobals(global);
  installPortableBuiltins(global);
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
