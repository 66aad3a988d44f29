/** Probes of the order of tasks, and of timers. */

import { AsyncLocalStorage } from "node:async_hooks";
import { randomBytes } from "node:crypto";
import * as timers from "node:timers/promises";
import { promisify } from "node:util";

import { captureOutcome, type Probes } from "./probe.js";

type Recorder = (label: string) => void;

/** Calls `start` in a timer, and returns the first `count` labels that it records. */
function recordOrder(count: number, start: (record: Recorder) => void): Promise<string[]> {
  const labels: string[] = [];
  return new Promise((resolve) => {
    const record: Recorder = (label) => labels.push(label) === count && resolve([...labels]);
    setTimeout(start, 1, record);
  });
}

function queueEachKind(record: Recorder): void {
  setImmediate(record, "immediate");
  void Promise.resolve("promise").then(record);
  queueMicrotask(() => record("microtask"));
  process.nextTick(record, "tick");
}

export const TASK_PROBES: Probes = {
  order_in_timer: () => recordOrder(4, queueEachKind),
  order_in_immediate: () => recordOrder(4, (record) => setImmediate(queueEachKind, record)),
  order_in_promise: () =>
    recordOrder(4, (record) => void Promise.resolve(record).then(queueEachKind)),
  microtasks_between_immediates: () =>
    recordOrder(6, (record) => {
      setImmediate(queueEachKind, record);
      setImmediate(record, "second");
      setImmediate(record, "third");
    }),
  async order_of_many_immediates() {
    const indexes: number[] = [];
    async function pushIndex(index: number): Promise<void> {
      for (let count = 0; count < 4; count++) await timers.setImmediate();
      indexes.push(index);
    }
    await Promise.all(Array.from({ length: 600 }, (_, index) => pushIndex(index)));
    return indexes.every((value, index) => value === index);
  },
  interval_ends_after_an_abort: () =>
    captureOutcome(async () => {
      const controller = new AbortController();
      let tickCount = 0;
      for await (const value of timers.setInterval(1, "tick", controller)) {
        controller.abort();
        await timers.setTimeout(5);
        if (++tickCount > 2) return value;
      }
      return "ended";
    }),
  immediate_before_timeout: () =>
    recordOrder(2, (record) => {
      // Only after an I/O callback is the order independent of real time.
      randomBytes(1, () => {
        setTimeout(record, 0, "timeout");
        setImmediate(record, "immediate");
      });
    }),
  timeout_set_in_interval: () =>
    recordOrder(3, (record) => {
      let callCount = 0;
      const interval = setInterval(() => {
        record("interval");
        if (++callCount === 1) setTimeout(record, 3, "timeout");
        else clearInterval(interval);
      }, 3);
    }),
  refresh: () =>
    recordOrder(3, (record) => {
      const cleared = setTimeout(record, 2, "cleared");
      clearTimeout(cleared);
      cleared.refresh();
      const timer = setTimeout(() => {
        record("fired");
        setImmediate(() => timer.refresh() === timer && setTimeout(() => clearTimeout(timer), 2));
      }, 2);
      record(`hasRef ${String(timer.unref().hasRef())}`);
      timer.ref();
    }),
  async_context(host) {
    const storage = new AsyncLocalStorage<string>();
    const schedulers: ((callback: () => void) => unknown)[] = [
      (callback) => setTimeout(callback, 1),
      (callback) => setImmediate(callback),
      (callback) => process.nextTick(callback),
      (callback) => randomBytes(1, callback),
      (callback) => fetch(`http://${host}/echo`).then(callback),
    ];
    const readStore = (index: number) =>
      new Promise((resolve) => schedulers[index](() => resolve(storage.getStore())));
    return Promise.all(
      schedulers.map((_, index) => storage.run(`store ${index}`, readStore, index)),
    );
  },
  promisified_timers: async () => [
    await promisify(setTimeout)(1, "a"),
    await promisify(setImmediate)("b"),
  ],
  async aborted_timer_promises() {
    const controller = new AbortController();
    const outcomes = [
      captureOutcome(() => timers.setTimeout(1e6, 0, { signal: controller.signal })),
      captureOutcome(() => timers.setImmediate(0, { signal: AbortSignal.abort("early") })),
      captureOutcome(() => timers.setInterval(1e6, 0, { signal: controller.signal }).next()),
    ];
    controller.abort("late");
    return Promise.all(outcomes);
  },
  async interval_iterator() {
    const values: string[] = [];
    for await (const value of timers.setInterval(1, "value")) if (values.push(value) === 3) break;
    return values;
  },
  exception_listener: () =>
    recordOrder(2, (record) => {
      process.once("uncaughtException", (error, origin) => record(`${error.message} ${origin}`));
      process.nextTick(() => {
        throw new Error("thrown");
      });
      process.nextTick(record, "next tick");
    }),
  rejection_listener: () =>
    recordOrder(2, (record) => {
      process.once("unhandledRejection", (reason) => record(String(reason)));
      void Promise.reject(new Error("rejected"));
      setImmediate(record, "immediate");
    }),
};
