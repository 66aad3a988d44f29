/**
 * Calls event listeners as a browser does. If no code of the engine is on the stack, the microtasks
 * of one listener run before the next listener. Node runs them only after the whole dispatch.
 */

import { runMicrotasks } from "../microtasks.js";
import { getActiveRuntime, type Runtime } from "../runtime.js";

export type Listener<Event = object> =
  ((event: Event) => unknown) | { handleEvent(event: Event): unknown };

let isStackEmpty = false;
let listenerCallCount = 0;

/** Returns the number of listeners that were called with an empty stack, in all nodes. */
export function getListenerCallCount(): number {
  return listenerCallCount;
}

/** Runs `dispatchEvents`. The caller must be a task, and neither a microtask nor the engine. */
export function runWithEmptyStack<Value>(dispatchEvents: () => Value): Value {
  const wasStackEmpty = isStackEmpty;
  isStackEmpty = getActiveRuntime().platform === "browser";
  try {
    return dispatchEvents();
  } finally {
    isStackEmpty = wasStackEmpty;
  }
}

/** Dispatches an event of the platform, under the conditions of `runWithEmptyStack`. */
export function fireEvent(target: EventTarget, event: Event): void {
  runWithEmptyStack(() => target.dispatchEvent(event));
}

/** Runs `dispatchEvents` with an empty stack in the task that `queueTask` starts. */
export function runInTask<Value>(
  queueTask: (task: () => void) => void,
  dispatchEvents: () => Value | Promise<Value>,
): Promise<Value> {
  return new Promise((resolve) =>
    queueTask(() => resolve(new Promise((settle) => settle(runWithEmptyStack(dispatchEvents))))),
  );
}

export function callListener<Event>(listener: Listener<Event>, target: unknown, event: Event) {
  const wasStackEmpty = isStackEmpty;
  isStackEmpty = false;
  if (wasStackEmpty) listenerCallCount++;
  try {
    return typeof listener === "function"
      ? listener.call(target, event)
      : listener.handleEvent(event);
  } finally {
    try {
      if (wasStackEmpty) runMicrotasks();
    } finally {
      isStackEmpty = wasStackEmpty;
    }
  }
}

/** Several processes may pass one function, and `getEventListeners` gives each of them its unguarded wrapper. */
const wrappersByRuntime = new WeakMap<Runtime, WeakMap<object, Listener>>();

function getWrapper(listener: unknown): unknown {
  if (Object(listener) !== listener) return listener;
  const original = listener as Listener;
  const runtime = getActiveRuntime();
  let wrappers = wrappersByRuntime.get(runtime);
  if (!wrappers) wrappersByRuntime.set(runtime, (wrappers = new WeakMap()));
  let wrapper = wrappers.get(original);
  if (wrapper) return wrapper;
  wrapper = function (this: unknown, event: object): unknown {
    const result = callListener(original, this, event);
    // Only Node treats the rejected promise of a listener as an uncaught exception.
    return getActiveRuntime().platform === "browser" ? undefined : result;
  };
  // For the option `signal`, Node calls `removeEventListener` with the wrapper.
  wrappers.set(original, wrapper).set(wrapper, wrapper);
  return wrapper;
}

type ListenerMethod = (type: string, listener: unknown, options?: unknown) => void;

function wrapListenerMethod(name: "addEventListener" | "removeEventListener"): ListenerMethod {
  const original = Reflect.get(EventTarget.prototype, name) as ListenerMethod;
  return function (this: EventTarget, type, listener, options) {
    original.call(this, type, getWrapper(listener), options);
  };
}

/** The methods of an `EventTarget` whose listeners are called through `callListener`. */
export const LISTENER_METHODS = {
  addEventListener: wrapListenerMethod("addEventListener"),
  removeEventListener: wrapListenerMethod("removeEventListener"),
};

export class PlatformEventTarget extends EventTarget {}
Object.assign(PlatformEventTarget.prototype, LISTENER_METHODS);
