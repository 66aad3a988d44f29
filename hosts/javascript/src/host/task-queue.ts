/** The tasks of one node that are ready without virtual time passing, in a repeatable order. */

import { bindAsyncContext } from "./async-context.js";
import { getRunningGlobal } from "./shared-classes.js";

export interface Task {
  run: () => void;
  /** Work on Node's thread pool that must end before `run` is called. */
  prerequisite?: Promise<unknown>;
  /** Whether the engine must see it as a part of the previous task. */
  isContinuation?: boolean;
  /** That of the realm which waits for the task, if known. */
  global?: typeof globalThis;
}

export class TaskQueue {
  readonly #continuations: Task[] = [];
  readonly #tasks: Task[] = [];
  readonly #finalTasks: Task[] = [];
  readonly #settledOperations: (Task & { index: number })[] = [];
  #operationCount = 0;

  /** Runs `callback` in the current handler, after the pending microtasks and the earlier tasks. */
  queueTask(callback: () => void): void {
    this.#tasks.push({ run: bindAsyncContext(callback) });
  }

  /** Runs `callback` when the current handler has no other task left. */
  queueFinalTask(callback: () => void): void {
    this.#finalTasks.push({ run: callback });
  }

  /**
   * Returns the outcome of an operation that Node runs on its thread pool. The handler waits for
   * it at a fixed point of the queue, so thread timing cannot reorder anything. With `isContinuation`,
   * that point is the end of the current task, in which a transaction of IndexedDB is still active.
   */
  sequenceOperation<Value>(operation: Promise<Value>, isContinuation = false): Promise<Value> {
    const prerequisite = Promise.allSettled([operation]);
    return new Promise((resolve) => {
      (isContinuation ? this.#continuations : this.#tasks).push({
        prerequisite,
        isContinuation,
        global: getRunningGlobal(),
        run: () => resolve(operation),
      });
    });
  }

  /** Returns `value` at the point at which `sequenceOperation` would, without a turn of Node's event loop. */
  sequenceResult<Value>(value: Value, isContinuation: boolean): Promise<Value> {
    return new Promise((resolve) => {
      (isContinuation ? this.#continuations : this.#tasks).push({
        isContinuation,
        global: getRunningGlobal(),
        run: () => resolve(Promise.resolve(value)),
      });
    });
  }

  /**
   * Returns the outcome of an operation whose number of microtasks depends on the version of Node.
   * The operations that settled in one task are delivered after it, in the order of their calls.
   */
  deferOperation<Value>(operation: Promise<Value>): Promise<Value> {
    const index = this.#operationCount++;
    return new Promise((resolve) => {
      const task = { index, global: getRunningGlobal(), run: () => resolve(operation) };
      const enqueue = () => this.#settledOperations.push(task);
      operation.then(enqueue, enqueue);
    });
  }

  takeTask(): Task | undefined {
    const operations = this.#settledOperations;
    if (operations.length > 1) operations.sort((left, right) => left.index - right.index);
    return (
      this.#continuations.shift() ??
      operations.shift() ??
      this.#tasks.shift() ??
      this.#finalTasks.shift()
    );
  }
}
