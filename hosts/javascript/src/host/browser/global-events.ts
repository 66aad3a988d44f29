/** The global object of a page or a worker as an event target. */

import { defineEventHandlers } from "../network/events.js";
import { getPropertyOwner } from "../sharing/forwarded-globals.js";
import { LISTENER_METHODS } from "../web/listeners.js";

/** Makes `global` stand for `events`. It gets `onerror`, `onunhandledrejection` and a handler for each of `types`. */
export function installEventTarget(global: object, events: EventTarget, types: string[]): void {
  Object.assign(events, LISTENER_METHODS);
  Object.assign(global, {
    addEventListener: events.addEventListener.bind(events),
    removeEventListener: events.removeEventListener.bind(events),
    dispatchEvent: events.dispatchEvent.bind(events),
  });
  const allTypes = ["unhandledrejection", ...types];
  defineEventHandlers(events, allTypes);
  defineEventHandlers(events, ["error"], (handler, event) => {
    const { message, error } = event as { message?: string; error?: unknown };
    const parameters = "error" in event ? [message, "", 0, 0, error] : [event];
    if (Reflect.apply(handler, global, parameters) === true) (event as Event).preventDefault();
  });
  for (const name of [...allTypes, "error"].map((type) => `on${type}`)) {
    Object.defineProperty(getPropertyOwner(global, name), name, {
      configurable: true,
      get: (): unknown => Reflect.get(events, name),
      set: (handler) => Reflect.set(events, name, handler),
    });
  }
}
