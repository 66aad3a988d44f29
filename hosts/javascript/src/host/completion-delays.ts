/**
 * The virtual time that an asynchronous call takes on a thread or in another process. Without it, no
 * message or timer could fall between two `await`s, and a chain of such calls would be atomic.
 */

import { bindAsyncContext } from "./async-context.js";
import type { Runtime } from "./runtime.js";
import type { Timeout, Timers } from "./timers.js";

const DELAY_PROBABILITY = 0.5;
/** A delay is log-uniform between these. The idle budget takes a timer below 8 ms for a yield. */
const MIN_DELAY_MICROS = 16;
const MAX_DELAY_MICROS = 4096;

export class CompletionDelays {
  readonly #runtime: Runtime;
  readonly #timers: Timers;
  readonly #pendingCallbacks = new Map<Timeout, () => void>();
  /** By the name of their API, the callbacks that wait behind an earlier one. */
  readonly #backlogs = new Map<string, (() => void)[]>();

  constructor(runtime: Runtime, timers: Timers) {
    this.#runtime = runtime;
    this.#timers = timers;
  }

  /** Calls `callback` at once or after a delay, as the seed chooses. Traces name the delay after `api`. */
  delayCallback(api: string, callback: () => void): void {
    const { hostRandom, mayDelayCompletions } = this.#runtime;
    if (!mayDelayCompletions || hostRandom.generateFloat() >= DELAY_PROBABILITY) return callback();
    // Integer arithmetic gives the same delay under every version of Node.
    const octaveCount = Math.clz32(MIN_DELAY_MICROS) - Math.clz32(MAX_DELAY_MICROS);
    const minMicros = MIN_DELAY_MICROS << (hostRandom.generateUint32() % octaveCount);
    const micros = minMicros + (hostRandom.generateUint32() % minMicros);
    const complete = (): void => {
      this.#pendingCallbacks.delete(timeout);
      callback();
    };
    const timeout = this.#timers.startPreciseTimer(`latency of ${api}`, complete, micros);
    this.#pendingCallbacks.set(timeout, bindAsyncContext(callback));
  }

  /** Like `delayCallback`, but the callbacks of one `api` keep their order, each in a task of its own. */
  delayOrderedCallback(api: string, callback: () => void): void {
    const backlog = this.#backlogs.get(api);
    if (backlog) return void backlog.push(bindAsyncContext(callback));
    const callbacks = [callback];
    this.#backlogs.set(api, callbacks);
    const runNext = (): void => {
      const next = callbacks.shift();
      if (callbacks.length > 0) this.#runtime.tasks.queueTask(runNext);
      else this.#backlogs.delete(api);
      next?.();
    };
    this.delayCallback(api, runNext);
  }

  /** Like `delayCallback`, but `task` never runs within this call. */
  delayTask(api: string, task: () => void): void {
    this.delayCallback(api, () => this.#runtime.tasks.queueTask(task));
  }

  /** Returns a promise that settles as `operation` does, after a delay. */
  delayOutcome<Value>(api: string, operation: Promise<Value>): Promise<Value> {
    return operation.finally(
      () => new Promise<void>((resolve) => this.delayCallback(api, resolve)),
    );
  }

  /** Ends all delays. An edit must be visible after its handler, also if it queues behind a delayed call. */
  completeAll(): void {
    for (const [timeout, callback] of this.#pendingCallbacks) {
      timeout.close();
      this.#runtime.tasks.queueTask(callback);
    }
    this.#pendingCallbacks.clear();
  }
}
