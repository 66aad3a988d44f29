/** A microtask checkpoint. */

/**
 * Runs the pending ticks and microtasks, and reports unhandled rejections, as Node does after each
 * callback. It runs no microtask if it is called from one.
 */
export const runMicrotasks = Reflect.get(process, "_tickCallback") as () => void;
