/**
 * Turns this process, after a warm-up, into a server whose forks each host one execution. The forks
 * inherit loaded modules and optimized code. journal/javascript-fork-server.md has the design.
 */

import { resolve } from "node:path";
import { setFlagsFromString } from "node:v8";
import { runInNewContext } from "node:vm";

import { createSpareContexts } from "./contexts.js";
import { configureTieringOfForks } from "./tiering.js";

/** The requests that only this host has. */
export type ForkRequest =
  { id: number; type: "reset_host" } | { id: number; type: "serve_forks"; descriptor: number };

const ADDON_FILE_NAME = "fork-server.node";
/** The addon reads the number of its control socket from this variable. */
const DESCRIPTOR_VARIABLE = "SYNCSIM_FORK_DESCRIPTOR";

/** A fork copies each page that it writes to, so it must not sweep the warm-up's garbage. */
function collectGarbage(): void {
  setFlagsFromString("--expose-gc");
  const runCollector = runInNewContext("gc") as () => void;
  setFlagsFromString("--no-expose-gc");
  // The second collection frees what the first one's finalizers have released.
  runCollector();
  runCollector();
}

/** Returns only in a fork, whose standard streams lead to the runner of its execution. */
export function serveForks(descriptor: number): void {
  createSpareContexts();
  collectGarbage();
  configureTieringOfForks();
  process.env[DESCRIPTOR_VARIABLE] = String(descriptor);
  // Loading the addon runs the server.
  process.dlopen({ exports: {} }, resolve(__dirname, ADDON_FILE_NAME));
}
