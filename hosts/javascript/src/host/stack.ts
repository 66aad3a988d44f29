/** Stack traces: equal on every host for the engine, and with source lines for its developer. */

import { BUNDLE_FILE, findBundlePosition, findSourceLocation } from "./bundle.js";

const FRAME_PATTERN = /^\s*at (?:(.*) \()?(?:async )?engine\.js:(\d+):(\d+)\)?$/;
const LOGGED_FRAME_PATTERN = /\n( {4,})at .*\.c?js:\d+:\d+\)?(?=(?: \{|,)?$)/gm;

export interface SourceFrame {
  functionName: string;
  /** `file:line`, relative to the project directory. */
  location: string;
  bundleLine: number;
}

/**
 * Formats `error.stack`, which an engine may send or store. It has the bundle's frames only,
 * because the others depend on the temporary directory of the build and on the version of Node.
 */
export function formatStack(error: Error, callSites: NodeJS.CallSite[]): string {
  const lines = [Error.prototype.toString.call(error)];
  for (const callSite of callSites) {
    // eslint-disable-next-line @typescript-eslint/no-base-to-string -- V8 defines `toString`.
    if (callSite.getFileName() === BUNDLE_FILE) lines.push(`    at ${String(callSite)}`);
  }
  return lines.join("\n");
}

/** `line` and `column` are a position in the bundle, and count from 1. */
export function createFrame(
  functionName: string,
  line: number,
  column: number,
): SourceFrame | undefined {
  const location = findSourceLocation(line, column);
  return location ? { functionName, location, bundleLine: line } : undefined;
}

function mapFrame(text: string): SourceFrame | undefined {
  const [, functionName = "<anonymous>", line, column] = FRAME_PATTERN.exec(text) ?? [];
  return line ? createFrame(functionName, Number(line), Number(column)) : undefined;
}

/** Returns the line of the bundle of the innermost frame, or 0. It does not load the source map. */
export function findBundleLine(stack: string): number {
  return Number(FRAME_PATTERN.exec(stack.split("\n", 2)[1] ?? "")?.[2] ?? 0);
}

/** By the text of the function, because a search reads the whole bundle. */
const definitions = new Map<string, SourceFrame | undefined>();

/** Returns the start of the definition of a function of the engine. */
export function findDefinition(engineFunction: { name: string }): SourceFrame | undefined {
  const text = Function.prototype.toString.call(engineFunction);
  if (!definitions.has(text)) {
    const position = findBundlePosition(text);
    definitions.set(text, position && createFrame(engineFunction.name, ...position));
  }
  return definitions.get(text);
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
