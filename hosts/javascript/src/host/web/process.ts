/** `console` and `process` of a node. */

import type { Runtime } from "../runtime.js";
import type { createMonotonicClocks } from "./clocks.js";

const LOG_METHODS = ["debug", "dir", "error", "info", "log", "table", "trace", "warn"];
const IGNORED_METHODS = [
  "clear",
  "count",
  "countReset",
  "group",
  "groupCollapsed",
  "groupEnd",
  "time",
  "timeEnd",
  "timeLog",
];

/** Its output goes to the trace, where `syncsim trace` shows it. */
export function createConsole(runtime: Runtime): object {
  const log = (...values: unknown[]): void => runtime.writeLog(...values);
  return {
    ...Object.fromEntries(IGNORED_METHODS.map((name) => [name, () => undefined])),
    ...Object.fromEntries(LOG_METHODS.map((name) => [name, log])),
    assert(condition: unknown, ...values: unknown[]): void {
      if (!condition) log("Assertion failed:", ...values);
    },
  };
}

/** It has no `versions.node` or `release`, so libraries choose their portable code. */
export function createProcess(
  runtime: Runtime,
  { hrtime, uptime }: ReturnType<typeof createMonotonicClocks>,
): object {
  const write = (text: unknown): boolean => {
    runtime.writeLog(String(text).trimEnd());
    return true;
  };
  return Object.assign(runtime.processEvents, {
    env: {},
    argv: [],
    pid: 1,
    platform: "linux",
    version: "",
    versions: {},
    stdout: { write },
    stderr: { write },
    hrtime,
    uptime,
    cwd: () => "/",
    emitWarning: write,
    nextTick: process.nextTick.bind(process),
    exit(status = 0): never {
      const error = new Error(`the engine called process.exit(${status})`);
      runtime.fail(error);
      throw error;
    },
  });
}
