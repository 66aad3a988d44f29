/** `node:timers/promises` on the simulated timers. */

interface TimerFunctions {
  setTimeout(callback: () => void, delay?: number): unknown;
  setInterval(callback: () => void, delay?: number): unknown;
  setImmediate(callback: () => void): unknown;
  clearTimeout(timer: unknown): void;
}

interface TimerOptions {
  signal?: AbortSignal;
}

function createAbortError(signal: AbortSignal): Error {
  const error = new Error("The operation was aborted", { cause: signal.reason });
  return Object.assign(error, { name: "AbortError", code: "ABORT_ERR" });
}

export function createTimerPromises(functions: TimerFunctions) {
  /** Resolves to `value` when the timer that `startTimer` returns has fired. */
  function waitForTimer(
    startTimer: (callback: () => void) => unknown,
    value: unknown,
    { signal }: TimerOptions = {},
  ): Promise<unknown> {
    return new Promise((resolve, reject) => {
      if (signal?.aborted) return reject(createAbortError(signal));
      const abortTimer = (): void => {
        functions.clearTimeout(timer);
        reject(createAbortError(signal as AbortSignal));
      };
      const timer = startTimer(() => {
        signal?.removeEventListener("abort", abortTimer);
        resolve(value);
      });
      signal?.addEventListener("abort", abortTimer);
    });
  }

  const setTimeout = (delay?: number, value?: unknown, options?: TimerOptions) =>
    waitForTimer((callback) => functions.setTimeout(callback, delay), value, options);
  const setImmediate = (value?: unknown, options?: TimerOptions) =>
    waitForTimer((callback) => functions.setImmediate(callback), value, options);

  /** As in Node, the ticks from before an abort are still yielded. */
  async function* setInterval(delay?: number, value?: unknown, { signal }: TimerOptions = {}) {
    let pendingCount = 0;
    let notify: (() => void) | undefined;
    const interval = functions.setInterval(() => {
      pendingCount++;
      notify?.();
    }, delay);
    const stopInterval = () => functions.clearTimeout(interval);
    signal?.addEventListener("abort", stopInterval);
    try {
      for (;;) {
        if (pendingCount === 0)
          await waitForTimer((callback) => void (notify = callback), 0, { signal });
        pendingCount--;
        yield value;
      }
    } finally {
      stopInterval();
      signal?.removeEventListener("abort", stopInterval);
    }
  }

  const scheduler = {
    wait: (delay: number, options?: TimerOptions) => setTimeout(delay, undefined, options),
    yield: () => setImmediate(),
  };
  return { setTimeout, setImmediate, setInterval, scheduler };
}
