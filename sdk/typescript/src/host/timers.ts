/** `setTimeout`, `setInterval` and `setImmediate` on virtual time. */

import type { Runtime } from "./runtime.js";

type Callback = (...parameters: unknown[]) => void;

/** As in Node, a delay outside 1 ms to this value becomes 1 ms. */
const MAX_DELAY_MILLIS = 2 ** 31 - 1;
/** After this many tasks in one handler, `setImmediate` takes 1 ms, so polling loops advance time. */
const MAX_TASK_COUNT = 1000;

/** Usable as Node's `Timeout` object and as a browser's numeric ID. */
class Timeout {
  constructor(
    readonly id: number,
    readonly refresh: () => Timeout,
  ) {}

  ref(): this {
    return this;
  }

  unref(): this {
    return this;
  }

  hasRef(): boolean {
    return true;
  }

  [Symbol.toPrimitive](): number {
    return this.id;
  }
}

export class Timers {
  readonly #runtime: Runtime;
  readonly #callbacks = new Map<number, () => void>();
  #lastId = 0;

  constructor(runtime: Runtime) {
    this.#runtime = runtime;
  }

  /** The functions for the global object and for `node:timers`. */
  readonly functions = {
    setTimeout: (callback: Callback, delay?: number, ...parameters: unknown[]): Timeout =>
      this.#startTimer(callback, parameters, delay, false),
    setInterval: (callback: Callback, delay?: number, ...parameters: unknown[]): Timeout =>
      this.#startTimer(callback, parameters, delay, true),
    setImmediate: (callback: Callback, ...parameters: unknown[]): Timeout =>
      this.#runtime.taskCount < MAX_TASK_COUNT
        ? this.#queueImmediate(() => callback(...parameters))
        : this.#startTimer(callback, parameters, 1, false),
    clearTimeout: (timer: unknown): void => this.#cancelTimer(Number(timer)),
    clearInterval: (timer: unknown): void => this.#cancelTimer(Number(timer)),
    clearImmediate: (timer: unknown): void => this.#cancelTimer(Number(timer)),
  };

  fireTimer(id: number): void {
    const callback = this.#callbacks.get(id);
    this.#callbacks.delete(id);
    callback?.();
  }

  #startTimer(callback: Callback, parameters: unknown[], delay: unknown, repeats: boolean) {
    if (typeof callback !== "function") {
      throw new TypeError(`a timer's callback must be a function, but it is a ${typeof callback}`);
    }
    const requestedMillis = Math.trunc(Number(delay));
    const millis =
      requestedMillis >= 1 && requestedMillis <= MAX_DELAY_MILLIS ? requestedMillis : 1;
    // Coverage counts timers by name, so a timeout's delay, which is often random, is left out.
    const name = `${repeats ? `setInterval(${millis})` : "setTimeout"} ${callback.name}`.trimEnd();
    const id = ++this.#lastId;
    const fire = (): void => {
      if (repeats) schedule();
      callback(...parameters);
    };
    const schedule = (): Timeout => {
      this.#callbacks.set(id, fire);
      this.#runtime.emitEffect({ type: "set_timer", timer: id, name, delay_micros: millis * 1000 });
      return timeout;
    };
    const timeout = new Timeout(id, schedule);
    return schedule();
  }

  #queueImmediate(callback: () => void): Timeout {
    const id = ++this.#lastId;
    this.#callbacks.set(id, callback);
    this.#runtime.queueTask(() => this.fireTimer(id));
    const immediate: Timeout = new Timeout(id, () => immediate);
    return immediate;
  }

  #cancelTimer(id: number): void {
    if (this.#callbacks.delete(id)) this.#runtime.emitEffect({ type: "cancel_timer", timer: id });
  }
}
