/**
 * Answers the runner's requests. A turn of Node's event loop costs more than most handlers, so the
 * loop runs in one callback, and returns to Node only where that is necessary.
 */

import { channel } from "./channel.js";
import { Execution } from "./execution.js";
import type { Handler } from "./handler.js";
import { limitHeapGrowth } from "./heap-growth.js";
import { runMicrotasks } from "./microtasks.js";
import type { Envelope } from "./protocol.js";
import { optimizeWasmIfDue } from "./tiering.js";

/** V8 runs finalizers, which free Node's own objects, only in a turn of the event loop. */
const REQUESTS_PER_TURN = 1024;

let execution: Execution | undefined;
let handler: Handler | undefined;

/** An error of the host must end the process, and must not reach the engine's listeners. */
export function runHostCode<Value>(callback: () => Value): Value {
  try {
    return callback();
  } catch (error) {
    console.error(error);
    process.exit(1);
  }
}

function startNextHandler(): Handler {
  const request = channel.readRequest() as Envelope;
  optimizeWasmIfDue(request.id);
  return (execution ??= new Execution()).startHandler(request);
}

function finishHandler(): void {
  if (handler) channel.finishRequest(handler.createResponse());
  handler = undefined;
}

function runTurn(): void {
  let prerequisite: Promise<unknown> | undefined;
  limitHeapGrowth();
  try {
    // These remain after an exception in a tick, which Node has passed to `uncaughtException`.
    runMicrotasks();
    for (let count = 0; count < REQUESTS_PER_TURN; count++) {
      handler ??= runHostCode(startNextHandler);
      prerequisite = handler.runTasks();
      if (prerequisite) return;
      runHostCode(finishHandler);
    }
  } finally {
    if (prerequisite) void prerequisite.then(serveRequests);
    else serveRequests();
  }
}

export function serveRequests(): void {
  setImmediate(runTurn);
}
