/** Stack traces: equal on every host for the engine, and with source lines for its developer. */

import { type Bundle, findBundle, getEngineBundle } from "./bundle.js";

const FRAME_PATTERN = /^\s*at (?:(.*) \()?(?:async )?([\w-]+\.js):(\d+):(\d+)\)?$/;
const LOGGED_FRAME_PATTERN = /\n( {4,})at .*\.c?js:\d+:\d+\)?(?=(?: \{|,)?$)/gm;

export interface SourceFrame {
  functionName: string;
  /** `file:line`, relative to the project directory. */
  location: string;
  bundle: Bundle;
  bundleLine: number;
}

/**
 * Formats `error.stack`, which an engine may send or store. It has the bundles' frames only,
 * because the others depend on the temporary directory of the build and on the version of Node.
 */
export function formatStack(error: Error, callSites: NodeJS.CallSite[]): string {
  const lines = [Error.prototype.toString.call(error)];
  for (const callSite of callSites) {
    // eslint-disable-next-line @typescript-eslint/no-base-to-string -- V8 defines `toString`.
    if (findBundle(callSite.getFileName())) lines.push(`    at ${String(callSite)}`);
  }
  return lines.join("\n");
}

type StackFormatter = (error: Error, callSites: NodeJS.CallSite[]) => unknown;

/** Gives an engine's own `Error.prepareStackTrace` only the frames that `formatStack` keeps. */
export function filterCallSites(errorClass: ErrorConstructor): void {
  const wrappers = new WeakSet<object>();
  let formatter: unknown;
  function wrapFormatter(format: StackFormatter): StackFormatter {
    function formatBundleFrames(this: unknown, error: Error, callSites: NodeJS.CallSite[]) {
      return format.call(
        this,
        error,
        callSites.filter((callSite) => findBundle(callSite.getFileName())),
      );
    }
    wrappers.add(formatBundleFrames);
    return formatBundleFrames;
  }
  Object.defineProperty(errorClass, "prepareStackTrace", {
    configurable: true,
    get: () => formatter,
    set(value: unknown) {
      const needsWrapper = typeof value === "function" && !wrappers.has(value);
      formatter = needsWrapper ? wrapFormatter(value as StackFormatter) : value;
    },
  });
}

type BundleLine = [bundle: Bundle, line: number, column: number];

/** Each captured frame costs time, and the engine's is usually among this many. */
const NEAR_FRAME_COUNT = 4;
/** The frames of the host between an engine's call and `findCaller`, and one more. */
const CALLER_FRAME_COUNT = 9;

/** Returns up to `frameCount` callers of the running function `innermost`. */
export function captureCallSites(innermost: object, frameCount: number): NodeJS.CallSite[] {
  const { stackTraceLimit } = Error;
  const holder: { stack?: NodeJS.CallSite[] } = {};
  Error.stackTraceLimit = frameCount;
  Error.prepareStackTrace = (_, callSites) => callSites;
  Error.captureStackTrace(holder, innermost as () => void);
  const callSites = holder.stack;
  Error.prepareStackTrace = formatStack;
  Error.stackTraceLimit = stackTraceLimit;
  // V8 calls no formatter within another one.
  return Array.isArray(callSites) ? callSites : [];
}

function captureBundleLine(innermost: object, frameCount: number): BundleLine | undefined {
  for (const callSite of captureCallSites(innermost, frameCount)) {
    const bundle = findBundle(callSite.getFileName());
    if (bundle) return [bundle, callSite.getLineNumber() ?? 1, callSite.getColumnNumber() ?? 1];
  }
  return undefined;
}

/** Returns the engine's innermost frame among the callers of the running function `innermost`. */
export function findCallerLine(innermost: object): BundleLine | undefined {
  return (
    captureBundleLine(innermost, NEAR_FRAME_COUNT) ??
    captureBundleLine(innermost, CALLER_FRAME_COUNT)
  );
}

/** Returns the `file:line` of the engine's innermost frame on the current stack. */
export function findCaller(): string | undefined {
  const found = findCallerLine(findCaller);
  return found?.[0].findLineStart(found[1]);
}

/** `line` and `column` are a position in `bundle`, and count from 1. */
export function createFrame(
  functionName: string,
  bundle: Bundle,
  line: number,
  column: number,
): SourceFrame | undefined {
  const location = bundle.findSourceLocation(line, column);
  if (!location) return undefined;
  return { functionName: bundle.restoreNames(functionName), location, bundle, bundleLine: line };
}

function mapFrame(text: string): SourceFrame | undefined {
  const [, functionName = "<anonymous>", fileName, line, column] = FRAME_PATTERN.exec(text) ?? [];
  const bundle = findBundle(fileName);
  return bundle && createFrame(functionName, bundle, Number(line), Number(column));
}

/** Returns the bundle and the line of the innermost frame. It does not load the source map. */
export function findBundleLine(stack: string): [bundle: Bundle | undefined, line: number] {
  const [, , fileName, line] = FRAME_PATTERN.exec(stack.split("\n", 2)[1] ?? "") ?? [];
  return [findBundle(fileName), Number(line)];
}

/** By the text of the function, because a search reads the whole bundle. */
const definitions = new Map<string, SourceFrame | undefined>();

/** Returns the start of the definition of a function of the engine. */
export function findDefinition(engineFunction: { name: string }): SourceFrame | undefined {
  const text = Function.prototype.toString.call(engineFunction);
  if (!definitions.has(text)) {
    const bundle = getEngineBundle();
    const position = bundle.findPosition(text);
    definitions.set(text, position && createFrame(engineFunction.name, bundle, ...position));
  }
  return definitions.get(text);
}

/** Returns the frames of `stack` that are in the project's sources or dependencies. */
export function mapStack(stack: string): SourceFrame[] {
  return stack.split("\n").flatMap((text) => mapFrame(text) ?? []);
}

/**
 * Returns one cycle of the recursion in the `frames` of a stack overflow, or all frames if there is none. Which
 * call exceeds the stack depends on the build of Node, so the cycle starts at its lowest line.
 */
export function findRecursion(frames: SourceFrame[]): SourceFrame[] {
  const lines = frames.map(({ bundleLine }) => bundleLine);
  // The innermost frames may be those of a call that does not recurse.
  const outerLines = lines.slice(lines.length >> 1);
  const isRepeated = (line: number) => lines.indexOf(line, 1) < lines.lastIndexOf(line);
  if (lines.length < 2 || !outerLines.every(isRepeated)) return frames;
  const firstLine = Math.min(...outerLines);
  const start = lines.indexOf(firstLine, 1);
  return frames.slice(start, lines.indexOf(firstLine, start + 1));
}

export function describeFrame(frame: SourceFrame): string {
  return `at ${frame.functionName} (${frame.location})`;
}

/** Replaces each stack frame in `message` by its source line, and removes those of the SDK. */
export function mapLoggedFrames(message: string): string {
  return message.replace(LOGGED_FRAME_PATTERN, (text, indentation: string) => {
    const [, functionName = "<anonymous>", fileName, line] = FRAME_PATTERN.exec(text) ?? [];
    const location = findBundle(fileName)?.findLineStart(Number(line));
    const isEngineCode = location && !location.startsWith("syncsim:");
    return isEngineCode ? `\n${indentation}at ${functionName} (${location})` : "";
  });
}
