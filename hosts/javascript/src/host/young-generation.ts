/**
 * Keeps V8's young generation small from the evaluation of this module until the execution starts. Most of what
 * the host allocates until then survives, so it would grow to its limit, which each fork would copy and keep.
 */

import { setFlagsFromString } from "node:v8";

// On the command line, V8 raises a smaller factor to 2, which is its default.
setFlagsFromString("--semi-space-growth-factor=1");

export function resumeYoungGenerationGrowth(): void {
  setFlagsFromString("--semi-space-growth-factor=2");
}
