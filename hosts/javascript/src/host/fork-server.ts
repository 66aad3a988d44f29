/**
 * Turns this process, after a warm-up, into a server whose forks each host one execution. The forks
 * inherit loaded modules and optimized code. journal/javascript-fork-server.md has the design.
 */

import { resolve } from "node:path";
import { setFlagsFromString } from "node:v8";
import { runInNewContext } from "node:vm";

import { createSpareContexts } from "./contexts.js";
import { needsReplay, startTieringPhase } from "./tiering.js";
import { transcript } from "./transcript.js";

/** The requests that only this host has. */
export type ForkRequest =
  { id: number; type: "reset_host" } | { id: number; type: "serve_forks"; descriptor: number };

const ADDON_FILE_NAME = "fork-server.node";
/** The addon reads the number of its control socket from this variable. */
const DESCRIPTOR_VARIABLE = "SYNCSIM_FORK_DESCRIPTOR";

function collectGarbage(type: "major" | "minor"): void {
  setFlagsFromString("--expose-gc");
  const runCollector = runInNewContext("gc") as (options?: { type: string }) => void;
  setFlagsFromString("--no-expose-gc");
  // In Node 20, any argument selects a minor collection.
  if (type === "major") runCollector();
  else runCollector({ type });
}

/**
 * Frees the warm-up's nodes, and returns true if it has started their replay. No major collection
 * follows a replay: V8 would discard the optimized code for each class that has no live instance.
 */
export function finishWarmUp(): boolean {
  if (needsReplay && !transcript.isRecording) return false;
  collectGarbage("major");
  if (!needsReplay) return false;
  startTieringPhase("replay");
  transcript.startReplay();
  return true;
}

/** Returns only in a fork, whose standard streams lead to the runner of its execution. */
export function serveForks(descriptor: number): void {
  createSpareContexts();
  // Two collections move the survivors to the old generation, so that no fork has to.
  collectGarbage(needsReplay ? "minor" : "major");
  collectGarbage("minor");
  startTieringPhase("shortFork");
  process.env[DESCRIPTOR_VARIABLE] = String(descriptor);
  // Loading the addon runs the server.
  process.dlopen({ exports: {} }, resolve(__dirname, ADDON_FILE_NAME));
}
