/** A microtask checkpoint. */

/**
 * Passes the exception of each tick to `reportException`. It must not unwind through a checkpoint within a
 * listener, which would count as that listener's exception, and would corrupt Node's stack of async IDs.
 */
export function catchTickExceptions(reportException: (error: unknown) => void): void {
  const nextTick = process.nextTick.bind(process);
  function runTick(callback: (...parameters: unknown[]) => void, parameters: unknown[]): void {
    try {
      callback(...parameters);
    } catch (error) {
      reportException(error);
    }
  }
  process.nextTick = (callback: unknown, ...parameters: unknown[]) =>
    typeof callback === "function"
      ? nextTick(runTick, callback, parameters)
      : nextTick(callback as never);
}

/**
 * Runs the pending ticks and microtasks, and reports unhandled rejections, as Node does after each
 * callback. It runs no microtask if it is called from one.
 */
export const runMicrotasks = Reflect.get(process, "_tickCallback") as () => void;
