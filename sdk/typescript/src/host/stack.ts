/** Stack traces: equal on every host for the engine, and with source lines for its developer. */

import { basename } from "node:path";

import { findSourceLocation } from "./bundle.js";

const FRAME_PATTERN = /^\s*at (?:(.*) \()?(?:async )?engine\.js:(\d+):(\d+)\)?$/;
const LOGGED_FRAME_PATTERN = /\n( {4,})at .*\.c?js:\d+:\d+\)?(?=(?: \{|,)?$)/gm;

export interface SourceFrame {
  functionName: string;
  /** `file:line`, relative to the project directory. */
  location: string;
}

/**
 * Formats `error.stack`, which an engine may send or store. The default format depends on the
 * temporary directory of the build and on the minor version of Node.
 */
export function formatStack(error: Error, callSites: NodeJS.CallSite[]): string {
  const lines = [Error.prototype.toString.call(error)];
  for (const callSite of callSites) {
    const path = callSite.getFileName() ?? "";
    if (path.startsWith("node:")) continue;
    // eslint-disable-next-line @typescript-eslint/no-base-to-string -- V8 defines `toString`.
    lines.push(`    at ${String(callSite).replace(path, basename(path))}`);
  }
  return lines.join("\n");
}

function mapFrame(text: string): SourceFrame | undefined {
  const [, functionName = "<anonymous>", line, column] = FRAME_PATTERN.exec(text) ?? [];
  const location = line && findSourceLocation(Number(line), Number(column));
  return location ? { functionName, location } : undefined;
}

/** Returns the frames of `stack` that are in the project's sources or dependencies. */
export function mapStack(stack: string): SourceFrame[] {
  return stack.split("\n").flatMap((text) => mapFrame(text) ?? []);
}

export function describeFrame(frame: SourceFrame): string {
  return `at ${frame.functionName} (${frame.location})`;
}

/** Replaces each stack frame in `message` by its source line, and removes those of the SDK. */
export function mapLoggedFrames(message: string): string {
  return message.replace(LOGGED_FRAME_PATTERN, (text, indentation: string) => {
    const frame = mapFrame(text);
    return frame ? `\n${indentation}${describeFrame(frame)}` : "";
  });
}
