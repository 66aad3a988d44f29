/**
 * Decides when V8 optimizes code. The depth of a stack overflow depends on that, so these flags must be
 * the same in every execution, and must never change with real time.
 */

import { setFlagsFromString } from "node:v8";

/** Most executions are short, and each context optimizes its own copy of the engine. */
export function configureTiering(): void {
  setFlagsFromString("--wasm-tiering-budget=1000000000");
  // Later versions count calls, and have no such flag.
  if (parseInt(process.versions.node) === 20) setFlagsFromString("--interrupt-budget=2000000");
}
