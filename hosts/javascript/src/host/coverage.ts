/** Measures which lines of `coverage.json` run, with V8's block coverage. It changes no behavior. */

import { readFileSync } from "node:fs";
import type * as Inspector from "node:inspector";

/** The runner sets it for an execution whose coverage it will request. */
const COVERAGE_VARIABLE = "SYNCSIM_COVERAGE";

/** An offset in a bundle, and the index of the line that ran if the code there did. */
type Point = [offset: number, lineIndex: number];

let session: Inspector.Session | undefined;
/** By the file name of the bundle, ascending. */
let points: Record<string, Point[] | undefined> = {};

/** V8 counts blocks only in functions that it compiles after this call. */
export function startCoverage(): void {
  if (process.env[COVERAGE_VARIABLE] === undefined) return;
  ({ points } = JSON.parse(readFileSync("coverage.json", "utf8")) as { points: typeof points });
  // Other executions do not pay for loading the module.
  session = new (process.getBuiltinModule("node:inspector").Session)();
  session.connect();
  session.post("Profiler.enable");
  session.post("Profiler.startPreciseCoverage", { callCount: true, detailed: true });
}

/** Returns the index of the first point at or after `offset`. */
function findPointIndex(bundlePoints: Point[], offset: number): number {
  let low = 0;
  let high = bundlePoints.length;
  while (low < high) {
    const middle = (low + high) >>> 1;
    if ((bundlePoints[middle]?.[0] ?? offset) < offset) low = middle + 1;
    else high = middle;
  }
  return low;
}

function listExecutedLines({ url, functions }: Inspector.Profiler.ScriptCoverage): number[] {
  const bundlePoints = points[url];
  if (!bundlePoints) return [];
  const hasRun = new Uint8Array(bundlePoints.length);
  // A range follows those that contain it, so the innermost one decides.
  for (const { startOffset, endOffset, count } of functions.flatMap(({ ranges }) => ranges)) {
    const start = findPointIndex(bundlePoints, startOffset);
    hasRun.fill(Number(count > 0), start, findPointIndex(bundlePoints, endOffset));
  }
  return bundlePoints.filter((_, index) => hasRun[index]).map(([, lineIndex]) => lineIndex);
}

/** Returns the indexes of the lines that ran, in any node, since the previous call. */
export function takeCoverage(): number[] {
  let lineIndexes: number[] = [];
  // A session of the same thread answers before `post` returns.
  session?.post("Profiler.takePreciseCoverage", (error, coverage) => {
    if (!error) lineIndexes = coverage.result.flatMap(listExecutedLines);
  });
  return lineIndexes;
}
