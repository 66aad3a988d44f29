/**
 * Turns this process, after a warm-up, into a server whose forks each host one execution. The forks
 * inherit loaded modules and optimized code. journal/javascript-fork-server.md has the design.
 */

import { resolve } from "node:path";

/** The requests that only this host has. */
export type ForkRequest =
  { id: number; type: "reset_host" } | { id: number; type: "serve_forks"; descriptor: number };

const ADDON_FILE_NAME = "fork-server.node";
/** The addon reads the number of its control socket from this variable. */
const DESCRIPTOR_VARIABLE = "SYNCSIM_FORK_DESCRIPTOR";

/** Returns only in a fork, whose standard streams lead to the runner of its execution. */
export function serveForks(descriptor: number): void {
  process.env[DESCRIPTOR_VARIABLE] = String(descriptor);
  // Loading the addon runs the server.
  process.dlopen({ exports: {} }, resolve(__dirname, ADDON_FILE_NAME));
}
