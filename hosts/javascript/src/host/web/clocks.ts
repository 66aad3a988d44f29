/** Every clock that JavaScript offers, on the node's virtual time. */

import type { Runtime } from "../runtime.js";

/** No virtual time passes within a task, so a task that reads a clock this often waits for it forever. */
const MAX_READS_PER_TASK = 10_000_000;

const clockReads = { runtime: undefined as Runtime | undefined, taskIndex: 0, count: 0 };

function countClockRead(runtime: Runtime): void {
  if (clockReads.runtime !== runtime || clockReads.taskIndex !== runtime.totalTaskCount) {
    clockReads.runtime = runtime;
    clockReads.taskIndex = runtime.totalTaskCount;
    clockReads.count = 0;
  }
  if (++clockReads.count <= MAX_READS_PER_TASK) return;
  runtime.rejectUnsupported("a loop that waits for a clock within one task", "use `setTimeout`");
}

export function getWallClockMillis(runtime: Runtime): number {
  countClockRead(runtime);
  return Math.floor(runtime.wallClockMicros / 1000);
}

/** Makes `Date` and `Intl.DateTimeFormat` of `global` read the wall clock of `getRuntime()`. */
export function replaceWallClock(global: typeof globalThis, getRuntime: () => Runtime): void {
  const RealDate = global.Date;
  const getNow = (): number => getWallClockMillis(getRuntime());
  RealDate.now = getNow;
  global.Date = RealDate.prototype.constructor = new Proxy(RealDate, {
    construct: (target, parameters, newTarget): object =>
      Reflect.construct(target, parameters.length > 0 ? parameters : [getNow()], newTarget) as Date,
    apply: () => new RealDate(getNow()).toString(),
  });

  const prototype = global.Intl.DateTimeFormat.prototype;
  const formatDescriptor = Object.getOwnPropertyDescriptor(prototype, "format");
  const formatToParts = Reflect.get(prototype, "formatToParts");
  Object.defineProperty(prototype, "format", {
    get(this: Intl.DateTimeFormat) {
      const format = formatDescriptor?.get?.call(this) as Intl.DateTimeFormat["format"];
      return (date?: Date | number) => format(date ?? getNow());
    },
  });
  prototype.formatToParts = function (date?: Date | number) {
    return formatToParts.call(this, date ?? getNow());
  };
}

interface MeasureOptions {
  start?: string | number;
  end?: string | number;
  duration?: number;
  detail?: unknown;
}

function createPerformance(timeOrigin: number, now: () => number) {
  const markTimes = new Map<string, number>();
  function resolveTime(mark: string | number | undefined): number | undefined {
    if (typeof mark !== "string") return mark;
    if (markTimes.has(mark)) return markTimes.get(mark);
    throw new DOMException(`the performance mark "${mark}" has not been set`, "SyntaxError");
  }
  return {
    timeOrigin,
    now,
    mark(name: string, { startTime = now(), detail = null } = {}): object {
      markTimes.set(name, startTime);
      return { name, entryType: "mark", startTime, duration: 0, detail };
    },
    measure(name: string, start?: string | MeasureOptions, end?: string): object {
      const options: MeasureOptions = typeof start === "object" ? start : { start, end };
      const { duration, detail = null } = options;
      const givenStart = resolveTime(options.start);
      const endTime =
        resolveTime(options.end) ?? (duration === undefined ? now() : (givenStart ?? 0) + duration);
      const startTime = givenStart ?? endTime - (duration ?? endTime);
      return { name, entryType: "measure", startTime, duration: endTime - startTime, detail };
    },
    clearMarks: (name?: string): void =>
      name === undefined ? markTimes.clear() : void markTimes.delete(name),
    // No function lists the measures, so none is kept.
    clearMeasures: (): void => undefined,
  };
}

/** The monotonic clocks. They count from the start of the node, as those of a process do. */
export function createMonotonicClocks(runtime: Runtime) {
  const startMicros = runtime.monotonicMicros;
  function getElapsedMicros(): number {
    countClockRead(runtime);
    return runtime.monotonicMicros - startMicros;
  }
  function hrtime([seconds, nanos]: [number, number] = [0, 0]): [number, number] {
    const micros = getElapsedMicros() - seconds * 1e6 - nanos / 1000;
    return [Math.floor(micros / 1e6), (micros % 1e6) * 1000];
  }
  return {
    performance: createPerformance(runtime.wallClockMicros / 1000, () => getElapsedMicros() / 1000),
    hrtime: Object.assign(hrtime, { bigint: () => BigInt(getElapsedMicros()) * 1000n }),
    uptime: () => getElapsedMicros() / 1e6,
  };
}
