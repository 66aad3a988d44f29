/** New `vm` contexts, with the globals that are the same for every node. */

import * as vm from "node:vm";

import { installPortableBuiltins } from "./web/language.js";
import { installSharedGlobals } from "./web/shared.js";

/** The node starts of most small plans. Each context makes a fork slightly more expensive. */
const SPARE_CONTEXT_COUNT = 16;

/** No code of the engine has run in these. */
const spareContexts: (typeof globalThis)[] = [];

function createContext(): typeof globalThis {
  // An ordinary global object is several times faster to access than a contextified one.
  const global = vm.createContext(vm.constants.DONT_CONTEXTIFY) as typeof globalThis;
  installSharedGlobals(global);
  installPortableBuiltins(global);
  return global;
}

/** A fork server calls it, so that its forks need not create their first contexts. */
export function createSpareContexts(): void {
  while (spareContexts.length < SPARE_CONTEXT_COUNT) spareContexts.push(createContext());
}

/** Returns the global object of an unused context. */
export function takeContext(): typeof globalThis {
  return spareContexts.pop() ?? createContext();
}
