/** Decides when V8 optimizes code. journal/javascript-binary-messages.md has the measurements. */

import { setFlagsFromString } from "node:v8";

/** The runner sets it for a process that is to become a fork server. */
const isWarmUp = process.env.SYNCSIM_IS_WARM_UP !== undefined;

/** Later versions have a cheaper middle tier, and not these flags. */
function setNode20Flags(flags: string[]): void {
  if (process.versions.node.startsWith("20.")) for (const flag of flags) setFlagsFromString(flag);
}

/**
 * Most executions are short, each context optimizes its own copy of the engine, and the compilers share
 * the engine's one core, so they wait for hotter code. A warm-up instead optimizes whatever it repeats,
 * because every fork inherits the code of the host and of Node.
 */
export function configureTiering(): void {
  setFlagsFromString("--wasm-tiering-budget=1000000000");
  if (!isWarmUp) return setNode20Flags(["--interrupt-budget=2000000"]);
  setNode20Flags([
    "--interrupt-budget=8000",
    "--ticks-before-optimization=1",
    "--bytecode-size-allowance-per-tick=300",
    // A fork then loses only one function's code when it takes a path that the warm-up has not.
    "--no-turbo-inlining",
    "--no-flush-bytecode",
    "--retain-maps-for-n-gc=100",
  ]);
}

/** Functions keep their ticks from the warm-up, so in a fork they need many ticks, and not long ones. */
export function configureTieringOfForks(): void {
  setNode20Flags([
    "--interrupt-budget=100000",
    "--ticks-before-optimization=40",
    "--bytecode-size-allowance-per-tick=10",
    "--max-bytecode-size-for-early-opt=0",
    "--turbo-inlining",
    "--retain-maps-for-n-gc=2",
  ]);
}
