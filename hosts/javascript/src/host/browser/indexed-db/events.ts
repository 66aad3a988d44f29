/** Corrects where the event targets of `fake-indexeddb` differ from a browser's. */

import {
  type FakeEvent,
  FakeEventTarget,
  IDBRequest,
  type Listener,
  type ListenerOptions,
} from "fake-indexeddb:internals";

const parseOptions = (options: ListenerOptions | undefined) =>
  typeof options === "boolean" ? { capture: options } : { ...options };

function findListener(target: FakeEventTarget, type: string, listener: Listener, capture = false) {
  return target.listeners.find(
    (entry) => entry.type === type && entry.original === listener && entry.capture === capture,
  );
}

export function patchEventTargets(): void {
  const { prototype } = FakeEventTarget;
  const dispatchEvent = Reflect.get(prototype, "dispatchEvent");
  // The library ignores `once` and `signal`, and removes the last listener instead of an absent one.
  prototype.addEventListener = function (type, original, options) {
    const { capture = false, once, signal } = parseOptions(options);
    if (!original || signal?.aborted || findListener(this, type, original, capture)) return;
    const removeListener = () => this.removeEventListener(type, original, capture);
    const callback = (event: FakeEvent): void => {
      if (once) removeListener();
      if (typeof original === "function") original.call(this, event);
      else original.handleEvent(event);
    };
    signal?.addEventListener("abort", removeListener);
    this.listeners.push({ type, callback, capture, original });
  };
  prototype.removeEventListener = function (type, listener, options) {
    const entry = findListener(this, type, listener, parseOptions(options).capture);
    this.listeners = this.listeners.filter((other) => other !== entry);
  };
  // An exception in a listener is uncaught. The library catches it to abort a request's transaction.
  prototype.dispatchEvent = function (event) {
    try {
      return dispatchEvent.call(this, event);
    } catch (error) {
      if (!(error instanceof AggregateError)) throw error;
      for (const exception of error.errors) syncsimHost.realm.runtime.reportException(exception);
      if (this instanceof IDBRequest && this.transaction) throw error;
      return true;
    }
  };
  Object.defineProperty(IDBRequest.prototype, "error", {
    set(this: IDBRequest, error: unknown) {
      this._error = error ?? null;
    },
  });
}
