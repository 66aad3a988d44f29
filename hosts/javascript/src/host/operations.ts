/** Reads and edits that may wait: one that its first handler does not finish is deferred. */

import { describeFailure, isUnsupported } from "./failure.js";
import { createFinishedHandler, type Handler, mapResponse } from "./handler.js";
import type { Failure } from "./protocol.js";
import type { Runtime } from "./runtime.js";

export interface Operation {
  /** Equal for a read and its repetition. */
  key: string;
  isRead: boolean;
  run: () => unknown;
  /** Names the engine's function that the operation is waiting for. */
  describe: () => string;
}

interface RunningOperation {
  key: string;
  outcome?: { result: unknown; error?: Failure };
}

export class OperationRunner {
  readonly #runtime: Runtime;
  /** The operation that was deferred last, until the runner's next read or edit. */
  #deferred: RunningOperation | undefined;

  constructor(runtime: Runtime) {
    this.#runtime = runtime;
  }

  startOperation(requestId: number, { key, isRead, run, describe }: Operation): Handler {
    const runtime = this.#runtime;
    const previous = this.#deferred;
    this.#deferred = undefined;
    if (previous?.key === key) return createFinishedHandler({ id: requestId, ...previous.outcome });

    const operation: RunningOperation = { key };
    const finishOperation = (result: unknown, error?: Failure): void => {
      operation.outcome = { result, error };
      if (this.#deferred === operation) runtime.emitEffect({ type: "complete_operation" });
    };
    function handleError(error: unknown): void {
      // The runner repeats a read that a storage error explains, so only that read's response has the error.
      const mayBeRepeated =
        isRead && runtime.hasMetStorageFault && !runtime.contract.exitsOnStorageError;
      if (mayBeRepeated && !isUnsupported(error))
        finishOperation(undefined, describeFailure(error));
      else runtime.fail(error);
    }
    const handler = runtime.startHandler(requestId, () => {
      new Promise((resolve) => resolve(run())).then(finishOperation, handleError);
    });
    return mapResponse(handler, (response) => {
      response.result = operation.outcome?.result;
      response.error ??= operation.outcome?.error;
      if (operation.outcome || response.error) return;
      this.#deferred = operation;
      runtime.emitEffect({ type: "defer_operation", description: describe() });
    });
  }
}
