/** The execution state of one node start: its clocks, its task queue and its effects. */

import { readMessage, writeResponse } from "./channel.js";
import { describeFailure, UnsupportedError } from "./failure.js";
import type { Effect, Failure, Frame, Response } from "./protocol.js";
import { Random } from "./random.js";

type Task = () => void | Promise<void>;

let activeRuntime: Runtime | undefined;

/** Returns the runtime whose handler is running, for the code that all nodes share. */
export function getActiveRuntime(): Runtime {
  if (!activeRuntime) throw new Error("no handler has started yet");
  return activeRuntime;
}

/** Resolves once all microtasks and ticks have run and unhandled rejections were reported. */
function drainMicrotasks(): Promise<void> {
  return new Promise((resolve) => setImmediate(resolve));
}

export class Runtime {
  monotonicMicros = 0;
  wallClockMicros = 0;
  isOnline = true;
  readonly random = new Random();
  /** The number of tasks that the current handler has run. */
  taskCount = 0;
  /** Dispatches `error` and `unhandledrejection` on the node's global object. */
  readonly globalEvents = new EventTarget();

  #requestId = 0;
  #effects: Effect[] = [];
  #failure: Failure | undefined;
  readonly #tasks: Task[] = [];

  setFrame(frame: Frame): void {
    this.monotonicMicros = frame.monotonic_micros;
    this.wallClockMicros = frame.wall_clock_micros;
    this.isOnline = frame.is_online;
    this.random.setKey(frame.random);
  }

  /** Runs `handler`, then every microtask and task that becomes ready without virtual time. */
  async runHandler(requestId: number, handler: () => void): Promise<Response> {
    // eslint-disable-next-line @typescript-eslint/no-this-alias -- see `getActiveRuntime`
    activeRuntime = this;
    this.#requestId = requestId;
    this.taskCount = 0;
    for (let task: Task | undefined = handler; task; task = this.#tasks.shift()) {
      try {
        const completion = task();
        if (completion) await completion;
      } catch (error) {
        this.reportUncaught("error", error);
      }
      await drainMicrotasks();
      if (this.#failure) break;
      this.taskCount++;
    }
    return { id: requestId, effects: this.#takeEffects(), error: this.#failure };
  }

  /** Runs a handler that must produce the result of `query` without virtual time passing. */
  async runQuery(requestId: number, subject: string, query: () => unknown): Promise<Response> {
    let outcome: { result: unknown } | undefined;
    const response = await this.runHandler(requestId, () => {
      new Promise((resolve) => resolve(query())).then(
        (result) => (outcome = { result }),
        (error: unknown) => this.fail(error),
      );
    });
    if (!outcome) {
      const advice = "answer from memory or from `node.storage`";
      this.fail(
        new UnsupportedError(`${subject} that waits for a timer, a sync or a message`, advice),
      );
    }
    return { ...response, ...outcome, error: this.#failure };
  }

  /** Runs `task` in the current handler, after the pending microtasks and the earlier tasks. */
  queueTask(task: Task): void {
    this.#tasks.push(task);
  }

  /**
   * Returns the outcome of an operation that Node runs on its thread pool. The handler waits for
   * it at a fixed point of the task queue, so thread timing cannot reorder anything.
   */
  sequenceOperation<Value>(operation: Promise<Value>): Promise<Value> {
    const completion = Promise.allSettled([operation]);
    return new Promise((resolve) => {
      this.queueTask(async () => {
        await completion;
        resolve(operation);
      });
    });
  }

  emitEffect(effect: Effect): void {
    if (activeRuntime !== this) {
      getActiveRuntime().rejectUnsupported(
        "a callback of one node inside another node's handler",
        "do not share state through Node's built-in objects",
      );
    }
    this.#effects.push(effect);
  }

  /** Costs an additional round trip, because the answer depends on the effects so far. */
  shouldInjectFault(name: string): boolean {
    writeResponse({ id: this.#requestId, effects: this.#takeEffects(), fault_point: name });
    return (readMessage() as { inject: boolean }).inject;
  }

  /** Fails the execution. Only the first failure is reported. */
  fail(error: unknown): void {
    this.#failure ??= describeFailure(error);
  }

  /** Fails the execution even if the engine catches the exception. */
  rejectUnsupported(api: string, advice: string): never {
    const error = new UnsupportedError(api, advice);
    this.fail(error);
    throw error;
  }

  /** Fails the execution, unless a listener on the global object calls `preventDefault`. */
  reportUncaught(type: "error" | "unhandledrejection", error: unknown): void {
    const event = Object.assign(new Event(type, { cancelable: true }), { error, reason: error });
    if (this.globalEvents.dispatchEvent(event)) this.fail(error);
  }

  #takeEffects(): Effect[] {
    const effects = this.#effects;
    this.#effects = [];
    return effects;
  }
}
