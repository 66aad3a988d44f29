/** Node's inspector, in which `syncsim replay --debug-event` stops. */

import { existsSync } from "node:fs";
import { createRequire } from "node:module";

import type * as debuggerMaps from "./debugger-maps.js";

/** `INSPECTOR_VARIABLE` of the runner. */
const SOURCE_ROOT_VARIABLE = "SYNCSIM_INSPECTOR_SOURCE_ROOT";
/** A debugger can run any code, so no other machine may connect. */
const LOOPBACK_ADDRESS = "127.0.0.1";
/** Debuggers find the first without configuration. If it is in use, 0 selects a free port. */
const PORTS = [9229, 0];

/** Returns the text to append to the script `fileName`. It is empty unless this execution is debugged. */
export function createSourceMapComment(fileName: string): string {
  const sourceRoot = process.env[SOURCE_ROOT_VARIABLE];
  if (sourceRoot === undefined || !existsSync(`${fileName}.sources`)) return "";
  const maps = createRequire(__filename)("./debugger-maps.cjs") as typeof debuggerMaps;
  return `\n//# sourceMappingURL=${maps.createSourceMapUrl(fileName, sourceRoot)}`;
}

/** Returns the URL of the inspector's WebSocket. */
export function openInspector(): string {
  const inspector = process.getBuiltinModule("node:inspector");
  for (const port of PORTS) {
    inspector.open(port, LOOPBACK_ADDRESS);
    const url = inspector.url();
    if (url !== undefined) return url;
  }
  throw new Error(`the inspector cannot listen on ${LOOPBACK_ADDRESS}`);
}

export function waitForDebugger(): void {
  process.getBuiltinModule("node:inspector").waitForDebugger();
  // The event's handler is next. Set breakpoints in your own files now, and resume.
  debugger;
}
