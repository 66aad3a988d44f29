/**
 * Decides when V8 optimizes code. The depth of a stack overflow depends on that, so these flags must be
 * the same in every execution, and must never change with real time.
 */

import { setFlagsFromString } from "node:v8";

import { addon } from "./addon.js";

/** A shorter execution would not repay the optimization of WebAssembly, such as 0.3 s for SQLite's interpreter. */
const MIN_WASM_REQUEST_COUNT = 16_384;
/** That time counts towards one handler, so few functions may accumulate. */
const REQUESTS_PER_WASM_RUN = 64;

/** Most executions are short, and each context optimizes its own copy of the engine. */
export function configureTiering(): void {
  setFlagsFromString("--wasm-tiering-budget=1000000000");
  // Later versions count calls, and have no such flag.
  if (parseInt(process.versions.node) === 20) setFlagsFromString("--interrupt-budget=2000000");
}

/** Call it before each request. Before Node 24, V8 optimizes WebAssembly only in background tasks. */
export function optimizeWasmIfDue(requestId: number): void {
  if (requestId >= MIN_WASM_REQUEST_COUNT && requestId % REQUESTS_PER_WASM_RUN === 0)
    addon?.runBackgroundTasks();
}

/** Call it before processes share code, on Node 20. A stack that could overflow ends such an execution. */
export function configureSharedTiering(): void {
  // This is V8's default, since each function is optimized once for all processes.
  setFlagsFromString("--interrupt-budget=135168");
  // Once objects of a site have survived in one process, V8 would allocate those of all in the old generation.
  setFlagsFromString("--no-allocation-site-pretenuring");
}
