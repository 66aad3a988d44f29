/** Measures the time of the engine's functions with V8's sampling profiler. It changes no behavior. */

import type * as Inspector from "node:inspector";

import { findBundle } from "./bundle.js";
import { createFrame } from "./stack.js";

/** The runner sets it for an execution whose profile it will request. */
const PROFILE_VARIABLE = "SYNCSIM_PROFILE";

interface ScriptFunction {
  function: string;
  location: string;
  self_sample_count: number;
  total_sample_count: number;
}

interface ScriptProfile {
  sample_count: number;
  functions: ScriptFunction[];
}

let session: Inspector.Session | undefined;

export function startProfile(): void {
  if (process.env[PROFILE_VARIABLE] === undefined) return;
  // Other executions do not pay for loading the module.
  session = new (process.getBuiltinModule("node:inspector").Session)();
  session.connect();
  session.post("Profiler.enable");
  session.post("Profiler.start");
}

/** Returns `undefined` for a function of the SDK, the host or Node, whose time is its caller's. */
function resolveFunction(callFrame: Inspector.Runtime.CallFrame): ScriptFunction | undefined {
  const { functionName, url, lineNumber, columnNumber } = callFrame;
  const bundle = findBundle(url);
  const name = functionName || "<anonymous>";
  const frame = bundle && createFrame(name, bundle, lineNumber + 1, columnNumber + 1);
  if (!frame || frame.location.startsWith("syncsim:")) return undefined;
  const { location } = frame;
  return { function: frame.functionName, location, self_sample_count: 0, total_sample_count: 0 };
}

function sumFunctions({ nodes }: Inspector.Profiler.Profile): ScriptProfile {
  /** By position in a bundle, because each context has its own copy of a function. */
  const functions = new Map<string, ScriptFunction | undefined>();
  /** By node ID, the distinct functions of the callers, innermost first. */
  const callerStacks = new Map<number, ScriptFunction[]>();
  let sampleCount = 0;
  // A node precedes its children.
  for (const { id, callFrame, hitCount = 0, children = [] } of nodes) {
    const key = `${callFrame.url}:${callFrame.lineNumber}:${callFrame.columnNumber}`;
    if (!functions.has(key)) functions.set(key, resolveFunction(callFrame));
    const current = functions.get(key);
    const callers = callerStacks.get(id) ?? [];
    callerStacks.delete(id);
    const stack = current ? [current, ...callers.filter((other) => other !== current)] : callers;
    for (const childId of children) callerStacks.set(childId, stack);
    sampleCount += hitCount;
    if (stack[0]) stack[0].self_sample_count += hitCount;
    for (const entry of stack) entry.total_sample_count += hitCount;
  }
  const rows = [...functions.values()].flatMap((row) => (row?.total_sample_count ? [row] : []));
  return { sample_count: sampleCount, functions: rows };
}

/** Stops the profiler, and returns the samples of all nodes. */
export function takeProfile(): ScriptProfile {
  let result: ScriptProfile = { sample_count: 0, functions: [] };
  // A session of the same thread answers before `post` returns.
  session?.post("Profiler.stop", (error, output) => {
    if (!error) result = sumFunctions(output.profile);
  });
  return result;
}
