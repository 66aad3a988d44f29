/** `setTimeout`, `setInterval` and `setImmediate` on virtual time. */

import { promisify } from "node:util";

import { bindAsyncContext, captureAsyncContext } from "./async-context.js";
import type { Lifetime } from "./browser/lifetime.js";
import type { Runtime } from "./runtime.js";
import { findCaller } from "./stack.js";
import { createTimerPromises } from "./timer-promises.js";

type Callback = (...parameters: unknown[]) => void;

/** As in Node, a delay outside 1 ms to this value becomes 1 ms. */
export const MAX_DELAY_MILLIS = 2 ** 31 - 1;
/** After this many tasks in one handler, immediates wait for up to 1 ms, so polling loops advance time. */
const MAX_TASK_COUNT = 1000;
/** The timers of a hidden page fire only at multiples of this time. */
const THROTTLING_PERIOD_MICROS = 1_000_000;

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

/** The timers of a page and its workers that are pending or whose callback is running. */
interface TimerTable {
  entries: Map<number, { owner: Timers; timeout: Timeout; fire: () => void }>;
  lastId: number;
  /** The tasks of the immediates that wait for `timeout`, in the order of their creation. */
  immediateBacklog?: { tasks: (() => void)[]; timeout: Timeout };
}

export class Timers {
  readonly #runtime: Runtime;
  readonly #lifetime: Lifetime;
  readonly #pageTimers: Timers;
  readonly #table: TimerTable;
  readonly #timers: TimerTable["entries"];
  #throttlingStartMicros = Infinity;
  /** The timers that are due and wait for the next period. */
  readonly #throttledTimeouts = new Set<Timeout>();
  #wakeUp: Timeout | undefined;
  #isPaused = false;

  /** The functions for the global object and for `node:timers`. */
  readonly functions = {
    setTimeout: (callback: Callback, delay?: number, ...parameters: unknown[]): Timeout =>
      this.#startTimer(callback, parameters, delay, false),
    setInterval: (callback: Callback, delay?: number, ...parameters: unknown[]): Timeout =>
      this.#startTimer(callback, parameters, delay, true),
    setImmediate: (callback: Callback, ...parameters: unknown[]): Timeout =>
      this.#queueImmediate(callback, parameters),
    clearTimeout: (timer: unknown): void => this.#clearTimer(timer),
    clearInterval: (timer: unknown): void => this.#clearTimer(timer),
    clearImmediate: (timer: unknown): void => this.#clearTimer(timer),
  };
  /** The exports of `node:timers/promises`. */
  readonly promises = createTimerPromises(this.functions);

  /** A worker numbers its timers together with the `pageTimers` of its process. */
  constructor(runtime: Runtime, lifetime: Lifetime, pageTimers?: Timers) {
    this.#runtime = runtime;
    this.#lifetime = lifetime;
    this.#pageTimers = pageTimers ?? this;
    this.#table = pageTimers ? pageTimers.#table : { entries: new Map(), lastId: 0 };
    this.#timers = this.#table.entries;
    lifetime.addCleanup(() => {
      for (const { owner, timeout } of this.#timers.values()) if (owner === this) timeout.close();
    });
    Reflect.set(this.functions.setTimeout, promisify.custom, this.promises.setTimeout);
    Reflect.set(this.functions.setImmediate, promisify.custom, this.promises.setImmediate);
  }

  /** Fires the timer `id`, after the immediates that were created before it was due. */
  handleTimerEvent(id: number): void {
    if (this.#releaseImmediates()) this.#runtime.tasks.queueTask(() => this.#fireTimer(id));
    else this.#fireTimer(id);
  }

  /** Throttles the engine's timers from `micros` on the monotonic clock. */
  setThrottlingStart(micros: number): void {
    this.#throttlingStartMicros = micros;
    this.#fireThrottledTimers();
  }

  /** While `isPaused`, the engine's timers that become due wait. */
  setPaused(isPaused: boolean): void {
    this.#isPaused = isPaused;
    if (!isPaused) this.#fireThrottledTimers();
  }

  /** Starts a timeout of the host, which reports and traces call `name`. */
  startNamedTimer(name: string, callback: () => void, delay: number): Timeout {
    return this.#scheduleTimer(name, callback, [], clampDelay(delay), "host");
  }

  /** Like `startNamedTimer`, but `micros` may be less than a millisecond, or more than `MAX_DELAY_MILLIS`. */
  startPreciseTimer(name: string, callback: () => void, micros: number): Timeout {
    return this.#scheduleTimer(name, callback, [], micros / 1000, "host");
  }

  #fireTimer(id: number): void {
    this.#timers.get(id)?.fire();
  }

  #startTimer(callback: Callback, parameters: unknown[], delay: unknown, repeats: boolean) {
    checkCallback(callback);
    const millis = clampDelay(delay);
    // Coverage counts timers by name, so a timeout's delay, which is often random, is left out.
    const kind = repeats ? `setInterval(${millis})` : "setTimeout";
    const caller = findCaller();
    const name = caller ? `${kind} at ${caller}` : kind;
    return this.#scheduleTimer(
      name,
      callback,
      parameters,
      millis,
      repeats ? "interval" : "timeout",
    );
  }

  #scheduleTimer(
    name: string,
    callback: Callback,
    parameters: unknown[],
    millis: number,
    kind: "host" | "interval" | "timeout",
  ) {
    const id = ++this.#table.lastId;
    const runInContext = captureAsyncContext();
    let isPending = false;
    const fire = (): void => {
      if (kind !== "host" && this.#throttleTimer(timeout)) return;
      isPending = false;
      this.#lifetime.onActivity?.();
      try {
        runInContext(() => callback.apply(timeout, parameters));
      } finally {
        finishCallback();
      }
    };
    // An interval is scheduled again after its callback, so it follows the timers set in there.
    const finishCallback = (): void => {
      if (kind === "interval") timeout.refresh();
      if (!isPending) this.#timers.delete(id);
    };
    const schedule = (): void => {
      if (this.#lifetime.hasEnded) return;
      this.#throttledTimeouts.delete(timeout);
      isPending = true;
      this.#timers.set(id, { owner: this, timeout, fire });
      const micros = Math.round(millis * 1000);
      this.#runtime.emitEffect({ type: "set_timer", timer: id, name, delay_micros: micros });
    };
    const clear = (): void => {
      this.#timers.delete(id);
      if (isPending) this.#runtime.emitEffect({ type: "cancel_timer", timer: id });
      isPending = false;
    };
    const timeout = new Timeout(id, schedule, clear);
    return timeout.refresh();
  }

  /** Returns true if `timeout`, which is due, has to wait for `#fireThrottledTimers`. */
  #throttleTimer(timeout: Timeout): boolean {
    if (this.#isPaused) {
      this.#throttledTimeouts.add(timeout);
      return true;
    }
    const now = this.#runtime.monotonicMicros;
    if (this.#throttledTimeouts.delete(timeout) || now < this.#throttlingStartMicros) return false;
    const delayMicros = THROTTLING_PERIOD_MICROS - (now % THROTTLING_PERIOD_MICROS);
    // A wake-up takes whole milliseconds, so it and an interval of one period are up to 1 ms late.
    if (delayMicros > THROTTLING_PERIOD_MICROS - 1000) return false;
    this.#throttledTimeouts.add(timeout);
    this.#wakeUp ??= this.startNamedTimer(
      "wake-up of a hidden page",
      () => this.#fireThrottledTimers(),
      Math.ceil(delayMicros / 1000),
    );
    return true;
  }

  #fireThrottledTimers(): void {
    this.#wakeUp?.close();
    this.#wakeUp = undefined;
    for (const timeout of this.#throttledTimeouts) {
      this.#runtime.tasks.queueTask(() => {
        if (this.#throttledTimeouts.has(timeout)) this.#fireTimer(timeout.id);
        this.#throttledTimeouts.delete(timeout);
      });
    }
  }

  #queueImmediate(callback: Callback, parameters: unknown[]): Timeout {
    checkCallback(callback);
    const id = ++this.#table.lastId;
    const clear = (): void => void this.#timers.delete(id);
    const timeout = new Timeout(id, () => undefined, clear);
    const fire = (): void => {
      clear();
      callback.apply(timeout, parameters);
    };
    this.#timers.set(id, { owner: this, timeout, fire });
    const task = this.#lifetime.guardCallback(() => this.#fireTimer(id));
    if (this.#runtime.handlerTaskCount < MAX_TASK_COUNT) {
      this.#releaseImmediates();
      this.#runtime.tasks.queueTask(task);
    } else {
      this.#table.immediateBacklog ??= { tasks: [], timeout: this.#startBacklogTimer() };
      this.#table.immediateBacklog.tasks.push(bindAsyncContext(task));
    }
    return timeout;
  }

  /** Its event releases the backlog, as that of any timer does. A worker may end before it. */
  #startBacklogTimer(): Timeout {
    const caller = findCaller();
    const name = caller ? `setImmediate at ${caller}` : "setImmediate";
    return this.#pageTimers.startNamedTimer(name, () => undefined, 1);
  }

  /** Queues the immediates of the backlog. Returns false if there is none. */
  #releaseImmediates(): boolean {
    const backlog = this.#table.immediateBacklog;
    if (!backlog) return false;
    this.#table.immediateBacklog = undefined;
    backlog.timeout.close();
    for (const task of backlog.tasks) this.#runtime.tasks.queueTask(task);
    return true;
  }

  #clearTimer(timer: unknown): void {
    (timer instanceof Timeout ? timer : this.#timers.get(Number(timer))?.timeout)?.close();
  }
}
