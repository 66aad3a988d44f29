/** The work for one request. */

import type { Response } from "./protocol.js";

export interface Handler {
  /**
   * Runs the tasks that are ready. If the next one waits for Node's thread pool, it returns a promise,
   * after which it must be called again. It throws the exception of a `process.nextTick` callback.
   */
  runTasks(): Promise<unknown> | undefined;
  /** Call it once, after the last task. */
  createResponse(): Response;
}

export function createFinishedHandler(response: Response): Handler {
  return { runTasks: () => undefined, createResponse: () => response };
}

/** Returns `handler` with a response that `updateResponse` has changed. */
export function mapResponse(
  handler: Handler,
  updateResponse: (response: Response) => unknown,
): Handler {
  return {
    runTasks: () => handler.runTasks(),
    createResponse() {
      const response = handler.createResponse();
      updateResponse(response);
      return response;
    },
  };
}

/** Returns a handler that runs all tasks of `first`, and then the handler that gives the response. */
export function chainHandlers(first: Handler, startSecond: () => Handler): Handler {
  let second: Handler | undefined;
  return {
    runTasks: () =>
      second ? second.runTasks() : (first.runTasks() ?? (second = startSecond()).runTasks()),
    createResponse: () => (second ?? first).createResponse(),
  };
}
