/** Decides when V8 optimizes code. journal/javascript-warm-up.md has the measurements. */

import { setFlagsFromString } from "node:v8";

import { isHeapLarge } from "./heap-growth.js";

/** The runner sets it for a process that is to become a fork server. */
const isWarmUp = process.env.SYNCSIM_IS_WARM_UP !== undefined;
/** Later versions have a cheaper middle tier, and not the flags of this module. */
const isNode20 = process.versions.node.startsWith("20.");
/** A shorter execution does not recover the cost of optimizing. */
const OPTIMIZATION_DELAY_MICROS = 700_000;
const DISABLED_OPTIMIZATION_FLAG = "--ticks-before-optimization=1000000000";

/** Whether this process is to replay its warm-up after `configureTieringOfReplay`. */
export const needsReplay = isWarmUp && isNode20;

let forkPhase: "short" | "long" | "large" | undefined;

function setNode20Flags(flags: string[]): void {
  if (isNode20) for (const flag of flags) setFlagsFromString(flag);
}

/**
 * Most executions are short, each context optimizes its own copy of the engine, and the compilers share
 * the engine's one core, so they wait for hotter code. A warm-up at first only collects type feedback.
 */
export function configureTiering(): void {
  setFlagsFromString("--wasm-tiering-budget=1000000000");
  if (!isWarmUp) return setNode20Flags(["--interrupt-budget=2000000"]);
  setNode20Flags([
    "--interrupt-budget=4000",
    DISABLED_OPTIMIZATION_FLAG,
    "--max-bytecode-size-for-early-opt=0",
    "--no-flush-bytecode",
    "--retain-maps-for-n-gc=100",
    // Each fork copies the young generation.
    "--semi-space-growth-factor=1",
  ]);
}

/**
 * Optimizes only the code that forks inherit. The functions of the host and of Node still have the rest
 * of a small budget, while those of a new context start with a large one.
 */
export function configureTieringOfReplay(): void {
  setNode20Flags([
    "--interrupt-budget=4000000",
    "--ticks-before-optimization=1",
    "--bytecode-size-allowance-per-tick=1000",
  ]);
}

export function configureTieringOfForks(): void {
  forkPhase = "short";
  setNode20Flags([
    "--interrupt-budget=150000",
    DISABLED_OPTIMIZATION_FLAG,
    "--bytecode-size-allowance-per-tick=30",
    "--max-inlined-bytecode-size-cumulative=150",
    "--retain-maps-for-n-gc=2",
    "--semi-space-growth-factor=8",
  ]);
}

/** Enables optimization in a fork that has run long enough. Call it regularly. */
export function updateTiering(): void {
  if (forkPhase === "short" && process.cpuUsage().user >= OPTIMIZATION_DELAY_MICROS) {
    forkPhase = "long";
    setNode20Flags(["--ticks-before-optimization=10"]);
  } else if (forkPhase === "long" && isHeapLarge()) {
    forkPhase = "large";
    // The optimized code of hundreds of contexts would compete with their data for the memory limit.
    setNode20Flags(["--ticks-before-optimization=40", "--bytecode-size-allowance-per-tick=10"]);
  }
}
