/** New `vm` contexts, with the globals that are the same for every node. */

import * as vm from "node:vm";

import { filterCallSites } from "./stack.js";
import { installPortableBuiltins } from "./web/language.js";
import { installSharedGlobals } from "./web/shared.js";

/** Returns the global object of a new context. */
export function createContext(): typeof globalThis {
  // An ordinary global object is several times faster to access than a contextified one.
  const global = vm.createContext(vm.constants.DONT_CONTEXTIFY) as typeof globalThis;
  installSharedGlobals(global);
  installPortableBuiltins(global);
  filterCallSites(global.Error);
  return global;
}
