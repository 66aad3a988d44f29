/** Decides when V8 optimizes code. journal/javascript-warm-up.md has the measurements. */

import { setFlagsFromString } from "node:v8";

import { isHeapLarge } from "./heap-growth.js";

/** V8's flags at the start of a phase. Node 20 counts ticks of a fixed budget, and later versions calls. */
interface PhaseFlags {
  common?: string[];
  ticks: string[];
  calls: string[];
}

const NO_OPTIMIZATION = {
  ticks: ["--ticks-before-optimization=1000000000"],
  // No function has this name.
  calls: ["--turbo-filter=syncsim.none", "--maglev-filter=syncsim.none"],
};

/** A process is either `cold`, or passes through the other phases in this order. */
const PHASES = {
  /** Most executions are short, and each context optimizes its own copy of the engine. */
  cold: {
    ticks: ["--interrupt-budget=2000000"],
    calls: [],
  },
  /** It only collects type feedback. */
  warmUp: {
    // Each fork copies the young generation.
    common: ["--semi-space-growth-factor=1", "--no-flush-bytecode", "--retain-maps-for-n-gc=100"],
    ticks: [
      ...NO_OPTIMIZATION.ticks,
      "--interrupt-budget=4000",
      "--max-bytecode-size-for-early-opt=0",
    ],
    calls: [
      ...NO_OPTIMIZATION.calls,
      "--invocation-count-for-maglev=30",
      "--invocation-count-for-turbofan=30",
      "--minimum-invocations-after-ic-update=30",
      // It would optimize a function early in all contexts if it was hot in one.
      "--no-profile-guided-optimization",
    ],
  },
  /**
   * It optimizes only the code that forks inherit. The functions of the host and of Node still have the
   * rest of a small budget, while those of a new context start with a large one.
   */
  replay: {
    ticks: [
      "--interrupt-budget=4000000",
      "--ticks-before-optimization=1",
      "--bytecode-size-allowance-per-tick=1000",
    ],
    calls: [
      "--invocation-count-for-maglev=5000",
      "--invocation-count-for-turbofan=30000",
      "--turbo-filter=*",
    ],
  },
  /** A short execution does not recover the cost of optimizing. */
  shortFork: {
    common: [
      "--max-inlined-bytecode-size-cumulative=150",
      "--retain-maps-for-n-gc=2",
      "--semi-space-growth-factor=8",
    ],
    ticks: [
      ...NO_OPTIMIZATION.ticks,
      "--interrupt-budget=150000",
      "--bytecode-size-allowance-per-tick=30",
    ],
    calls: [...NO_OPTIMIZATION.calls, "--minimum-invocations-after-ic-update=500"],
  },
  longFork: {
    ticks: ["--ticks-before-optimization=10"],
    calls: ["--turbo-filter=*", "--maglev-filter=*"],
  },
  /** The optimized code of hundreds of contexts would compete with their data for the memory limit. */
  largeFork: {
    ticks: ["--ticks-before-optimization=40", "--bytecode-size-allowance-per-tick=10"],
    calls: [],
  },
} satisfies Record<string, PhaseFlags>;

const SHORT_FORK_MICROS = 700_000;
const majorVersion = parseInt(process.versions.node);
/** A later version may lack a flag, and keeps V8's defaults. */
const hasKnownFlags = majorVersion <= 24;
/** The runner sets it for a process that is to become a fork server. */
const isWarmUp = process.env.SYNCSIM_IS_WARM_UP !== undefined;

/** Whether this process is to replay its warm-up. */
export const needsReplay = isWarmUp && hasKnownFlags;

let currentPhase: keyof typeof PHASES | undefined;

export function startTieringPhase(phase: keyof typeof PHASES): void {
  currentPhase = phase;
  if (!hasKnownFlags) return;
  const { common = [], ticks, calls }: PhaseFlags = PHASES[phase];
  for (const flag of [...common, ...(majorVersion === 20 ? ticks : calls)])
    setFlagsFromString(flag);
}

export function configureTiering(): void {
  setFlagsFromString("--wasm-tiering-budget=1000000000");
  startTieringPhase(isWarmUp ? "warmUp" : "cold");
}

/** Starts the next phase of a fork when it is due. Call it regularly. */
export function updateTiering(): void {
  if (currentPhase === "shortFork" && process.cpuUsage().user >= SHORT_FORK_MICROS) {
    startTieringPhase("longFork");
  } else if (currentPhase === "longFork" && isHeapLarge()) {
    startTieringPhase("largeFork");
  }
}
