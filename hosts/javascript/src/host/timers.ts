/** `setTimeout`, `setInterval` and `setImmediate` on virtual time. */

import { promisify } from "node:util";

import { captureAsyncContext } from "./async-context.js";
import type { Runtime } from "./runtime.js";
import { findCaller } from "./stack.js";
import { createTimerPromises } from "./timer-promises.js";

type Callback = (...parameters: unknown[]) => void;

/** As in Node, a delay outside 1 ms to this value becomes 1 ms. */
export const MAX_DELAY_MILLIS = 2 ** 31 - 1;
/** After this many tasks in one handler, `setImmediate` takes 1 ms, so polling loops advance time. */
const MAX_TASK_COUNT = 1000;

/** Usable as Node's `Timeout` object and as a browser's numeric ID. */
export class Timeout {
  isCleared = false;
  readonly #schedule: () => void;
  readonly #clear: () => void;
  #hasRef = true;

  constructor(
    readonly id: number,
    schedule: () => void,
    clear: () => void,
  ) {
    this.#schedule = schedule;
    this.#clear = clear;
  }

  refresh(): this {
    if (!this.isCleared) this.#schedule();
    return this;
  }

  close(): this {
    this.isCleared = true;
    this.#clear();
    return this;
  }

  /** A node never exits by itself, so a reference changes only `hasRef`. */
  ref(): this {
    this.#hasRef = true;
    return this;
  }

  unref(): this {
    this.#hasRef = false;
    return this;
  }

  hasRef(): boolean {
    return this.#hasRef;
  }

  [Symbol.dispose](): void {
    this.close();
  }

  [Symbol.toPrimitive](): number {
    return this.id;
  }
}

function checkCallback(callback: unknown): void {
  if (typeof callback !== "function") {
    throw new TypeError(`a timer's callback must be a function, but it is a ${typeof callback}`);
  }
}

function clampDelay(delay: unknown): number {
  const millis = Math.trunc(Number(delay));
  return millis >= 1 && millis <= MAX_DELAY_MILLIS ? millis : 1;
}

export class Timers {
  readonly #runtime: Runtime;
  /** The timers that are pending or whose callback is running. */
  readonly #timers = new Map<number, { timeout: Timeout; fire: () => void }>();
  #lastId = 0;

  /** The functions for the global object and for `node:timers`. */
  readonly functions = {
    setTimeout: (callback: Callback, delay?: number, ...parameters: unknown[]): Timeout =>
      this.#startTimer(callback, parameters, delay, false),
    setInterval: (callback: Callback, delay?: number, ...parameters: unknown[]): Timeout =>
      this.#startTimer(callback, parameters, delay, true),
    setImmediate: (callback: Callback, ...parameters: unknown[]): Timeout =>
      this.#runtime.handlerTaskCount < MAX_TASK_COUNT
        ? this.#queueImmediate(callback, parameters)
        : this.#startTimer(callback, parameters, 1, false),
    clearTimeout: (timer: unknown): void => this.#clearTimer(timer),
    clearInterval: (timer: unknown): void => this.#clearTimer(timer),
    clearImmediate: (timer: unknown): void => this.#clearTimer(timer),
  };
  /** The exports of `node:timers/promises`. */
  readonly promises = createTimerPromises(this.functions);

  constructor(runtime: Runtime) {
    this.#runtime = runtime;
    Reflect.set(this.functions.setTimeout, promisify.custom, this.promises.setTimeout);
    Reflect.set(this.functions.setImmediate, promisify.custom, this.promises.setImmediate);
  }

  fireTimer(id: number): void {
    this.#timers.get(id)?.fire();
  }

  /** Starts a timeout of the host, which reports and traces call `name`. */
  startNamedTimer(name: string, callback: () => void, delay: number): Timeout {
    return this.#scheduleTimer(name, callback, [], clampDelay(delay), false);
  }

  #startTimer(callback: Callback, parameters: unknown[], delay: unknown, repeats: boolean) {
    checkCallback(callback);
    const millis = clampDelay(delay);
    // Coverage counts timers by name, so a timeout's delay, which is often random, is left out.
    const kind = repeats ? `setInterval(${millis})` : "setTimeout";
    const caller = findCaller();
    const name = caller ? `${kind} at ${caller}` : kind;
    return this.#scheduleTimer(name, callback, parameters, millis, repeats);
  }

  #scheduleTimer(
    name: string,
    callback: Callback,
    parameters: unknown[],
    millis: number,
    repeats: boolean,
  ) {
    const id = ++this.#lastId;
    const runInContext = captureAsyncContext();
    let isPending = false;
    const fire = (): void => {
      isPending = false;
      try {
        runInContext(() => callback.apply(timeout, parameters));
      } finally {
        finishCallback();
      }
    };
    // An interval is scheduled again after its callback, so it follows the timers set in there.
    const finishCallback = (): void => {
      if (repeats) timeout.refresh();
      if (!isPending) this.#timers.delete(id);
    };
    const schedule = (): void => {
      isPending = true;
      this.#timers.set(id, { timeout, fire });
      this.#runtime.emitEffect({ type: "set_timer", timer: id, name, delay_micros: millis * 1000 });
    };
    const clear = (): void => {
      this.#timers.delete(id);
      if (isPending) this.#runtime.emitEffect({ type: "cancel_timer", timer: id });
      isPending = false;
    };
    const timeout = new Timeout(id, schedule, clear);
    return timeout.refresh();
  }

  #queueImmediate(callback: Callback, parameters: unknown[]): Timeout {
    checkCallback(callback);
    const id = ++this.#lastId;
    const clear = (): void => void this.#timers.delete(id);
    const timeout = new Timeout(id, () => undefined, clear);
    const fire = (): void => {
      clear();
      callback.apply(timeout, parameters);
    };
    this.#timers.set(id, { timeout, fire });
    this.#runtime.tasks.queueTask(() => this.fireTimer(id));
    return timeout;
  }

  #clearTimer(timer: unknown): void {
    (timer instanceof Timeout ? timer : this.#timers.get(Number(timer))?.timeout)?.close();
  }
}
