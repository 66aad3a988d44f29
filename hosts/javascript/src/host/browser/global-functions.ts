/** Where the functions of a browser's global object differ from those of Node. */

import type { RealmServices } from "../active-realm.js";

type TimerFunction = (callback: unknown, delay?: unknown, ...parameters: unknown[]) => unknown;

/** In a browser, a global function throws if it is called as a method of another object. */
export function checkGlobalReceiver({ global, isBrowser }: RealmServices, receiver: unknown): void {
  if (isBrowser && (receiver ?? global) !== global)
    throw new global.TypeError("Illegal invocation");
}

/** A timer's ID is a number, and its delay is converted to a signed 32-bit integer. */
export function installBrowserTimers(realm: RealmServices): void {
  for (const name of ["setTimeout", "setInterval", "clearTimeout", "clearInterval"] as const) {
    const callTimers = realm.timers.functions[name] as TimerFunction;
    const browserFunction: TimerFunction = function (
      this: unknown,
      callback,
      delay,
      ...parameters
    ) {
      checkGlobalReceiver(realm, this);
      const bound: unknown =
        typeof callback === "function" ? callback.bind(realm.global) : callback;
      const timeout = callTimers(bound, Number(delay) | 0, ...parameters);
      return timeout === undefined ? undefined : Number(timeout);
    };
    // The original has the property that `util.promisify` reads.
    Reflect.set(realm.global, name, Object.assign(browserFunction, callTimers));
  }
}
