/**
 * A thread that answers the runner's request for the stack of a hung handler. The main thread runs
 * no signal handler while it is busy, but the inspector can pause it, also between two microtasks.
 */

import { Session } from "node:inspector";
import { Socket } from "node:net";
import { workerData } from "node:worker_threads";

import { type Bundle, findBundle } from "./bundle.js";
import { createFrame, describeFrame, type SourceFrame } from "./stack.js";
import { writeJsonLine } from "./standard-streams.js";

export interface WatchdogSettings {
  /** The pipe on which the runner asks. */
  descriptor: number;
  pendingRequestId: Float64Array;
}

/** A loop through tasks also runs code of Node and of the SDK, which is stepped through. */
const MAX_STEP_COUNT = 10_000;

const { descriptor, pendingRequestId } = workerData as WatchdogSettings;

function reportFrames(frames: SourceFrame[]): void {
  const kind = "handler timeout";
  const details = frames.map(describeFrame);
  const error = { kind, message: kind, details, is_unsupported: false };
  writeJsonLine({ id: pendingRequestId[0] ?? 0, error });
}

function pauseMainThread(): void {
  const session = new Session();
  const bundlesByScriptId = new Map<string, Bundle | undefined>();
  let stepCount = 0;
  session.connectToMainThread();
  session.on("Debugger.scriptParsed", ({ params: { url, scriptId } }) => {
    bundlesByScriptId.set(scriptId, findBundle(url));
  });
  session.on("Debugger.paused", ({ params: { callFrames } }) => {
    const frames = callFrames.flatMap(({ functionName, location }) => {
      const bundle = bundlesByScriptId.get(location.scriptId);
      if (!bundle) return [];
      const column = (location.columnNumber ?? 0) + 1;
      return (
        createFrame(functionName || "<anonymous>", bundle, location.lineNumber + 1, column) ?? []
      );
    });
    if (frames.length > 0 || ++stepCount >= MAX_STEP_COUNT) reportFrames(frames);
    else session.post("Debugger.stepInto");
  });
  session.post("Debugger.enable");
  // The debugger then steps to the next statement of the bundle at once.
  session.post("Debugger.setBlackboxPatterns", { patterns: ["^node:", "host\\.cjs$"] });
  session.post("Debugger.pause");
}

// The open pipe also keeps this thread alive until the inspector has answered.
new Socket({ fd: descriptor, writable: false }).once("data", pauseMainThread);
