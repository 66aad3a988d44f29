/** Reads and edits that may wait: one that its first handler does not finish is deferred. */

import { createFinishedHandler, type Handler, mapResponse } from "./handler.js";
import type { Runtime } from "./runtime.js";

export interface Operation {
  /** Equal for a read and its repetition. */
  key: string;
  run: () => unknown;
  /** Names the engine's function that the operation is waiting for. */
  describe: () => string;
}

interface RunningOperation {
  key: string;
  outcome?: { result: unknown };
}

export class OperationRunner {
  readonly #runtime: Runtime;
  /** The operation that was deferred last, until the runner's next read or edit. */
  #deferred: RunningOperation | undefined;

  constructor(runtime: Runtime) {
    this.#runtime = runtime;
  }

  startOperation(requestId: number, { key, run, describe }: Operation): Handler {
    const runtime = this.#runtime;
    const previous = this.#deferred;
    this.#deferred = undefined;
    if (previous?.key === key) return createFinishedHandler({ id: requestId, ...previous.outcome });

    const operation: RunningOperation = { key };
    const handler = runtime.startHandler(requestId, () => {
      new Promise((resolve) => resolve(run())).then(
        (result) => {
          operation.outcome = { result };
          if (this.#deferred === operation) runtime.emitEffect({ type: "complete_operation" });
        },
        (error: unknown) => runtime.fail(error),
      );
    });
    return mapResponse(handler, (response) => {
      response.result = operation.outcome?.result;
      if (operation.outcome || response.error) return;
      this.#deferred = operation;
      runtime.emitEffect({ type: "defer_operation", description: describe() });
    });
  }
}
