/** Replaces the event dispatch of `fake-indexeddb`, which differs from a browser's. */

import {
  FakeEvent,
  FakeEventTarget,
  IDBCursor,
  IDBDatabase,
  IDBOpenDBRequest,
  IDBRequest,
  IDBTransaction,
  type Listener,
  type ListenerEntry,
  type ListenerOptions,
} from "fake-indexeddb:internals";

const PHASES = { none: 0, capturing: 1, atTarget: 2, bubbling: 3 };
const HANDLER_TYPES: [prototype: FakeEventTarget, types: string[]][] = [
  [IDBDatabase.prototype, ["abort", "close", "error", "versionchange"]],
  [IDBOpenDBRequest.prototype, ["blocked", "upgradeneeded"]],
  [IDBRequest.prototype, ["error", "success"]],
  [IDBTransaction.prototype, ["abort", "complete", "error"]],
];

/** Whether this realm has ever added one. Few libraries do. */
let hasCapturingListener = false;

const parseOptions = (options: ListenerOptions | undefined) =>
  typeof options === "object" ? { ...options } : { capture: options };

function addEntry(target: FakeEventTarget, entry: ListenerEntry): void {
  // A dispatch that is in progress keeps the old array.
  target.listeners = target.listeners.length === 0 ? [entry] : [...target.listeners, entry];
  hasCapturingListener ||= entry.kind === "capturing";
}

function removeEntry(target: FakeEventTarget, entry: ListenerEntry | undefined): void {
  if (!entry) return;
  entry.listener = undefined;
  target.listeners = target.listeners.filter((other) => other !== entry);
}

function findEntry(target: FakeEventTarget, type: string, listener: unknown, capture: unknown) {
  const kind = capture ? "capturing" : "bubbling";
  return target.listeners.find(
    (entry) => entry.type === type && entry.listener === listener && entry.kind === kind,
  );
}

/** Returns true if a listener has thrown an exception. */
function callListeners(target: FakeEventTarget, event: FakeEvent, isCapturing: boolean): boolean {
  if (target.listeners.length === 0 || event.propagationStopped) return false;
  let hasThrown = false;
  event.currentTarget = target;
  for (const entry of target.listeners) {
    const { listener } = entry;
    if (entry.type !== event.type || isCapturing !== (entry.kind === "capturing")) continue;
    if (!listener || event.immediatePropagationStopped) continue;
    if (entry.once) removeEntry(target, entry);
    try {
      syncsimHost.callListener(listener, target, event);
    } catch (error) {
      hasThrown = true;
      syncsimHost.realm.runtime.reportException(error);
    }
  }
  return hasThrown;
}

function dispatchEvent(this: FakeEventTarget, event: FakeEvent): boolean {
  const path = event.eventPath;
  let hasThrown = false;
  event.target = this;
  if (hasCapturingListener) {
    event.eventPhase = PHASES.capturing;
    for (const ancestor of path) hasThrown = callListeners(ancestor, event, true) || hasThrown;
  }
  event.eventPhase = PHASES.atTarget;
  if (hasCapturingListener) hasThrown = callListeners(this, event, true) || hasThrown;
  hasThrown = callListeners(this, event, false) || hasThrown;
  event.eventPhase = PHASES.bubbling;
  for (let index = event.bubbles ? path.length - 1 : -1; index >= 0; index--) {
    hasThrown = callListeners(path[index] as FakeEventTarget, event, false) || hasThrown;
  }
  event.eventPhase = PHASES.none;
  event.currentTarget = null;
  event.defaultPrevented = event.canceled;
  // The library catches this exception, and aborts the request's transaction.
  if (hasThrown && this instanceof IDBRequest && this.transaction) {
    throw new Error(`a listener of the event "${event.type}" has thrown an exception`);
  }
  return !event.canceled;
}

/** Defines `onsuccess` or the like. A handler runs in the order in which it was first set. */
function defineHandler(prototype: FakeEventTarget, type: string): void {
  const findHandler = (target: FakeEventTarget) =>
    target.listeners.find((entry) => entry.kind === "handler" && entry.type === type);
  Object.defineProperty(prototype, `on${type}`, {
    configurable: true,
    enumerable: true,
    get(this: FakeEventTarget): unknown {
      return findHandler(this)?.listener ?? null;
    },
    set(this: FakeEventTarget, value: unknown) {
      // Each constructor of the library sets all its handlers to null.
      if (value === null && this.listeners.length === 0) return;
      const entry = findHandler(this);
      if (typeof value !== "function") removeEntry(this, entry);
      else if (entry) entry.listener = value as Listener;
      else addEntry(this, { type, listener: value as Listener, kind: "handler", once: false });
    },
  });
}

export function patchEventTargets(): void {
  const { prototype } = FakeEventTarget;
  prototype.addEventListener = function (type, listener, options) {
    const { capture, once = false, signal } = parseOptions(options);
    if (!listener || signal?.aborted || findEntry(this, type, listener, capture)) return;
    const entry: ListenerEntry = { type, listener, kind: capture ? "capturing" : "bubbling", once };
    signal?.addEventListener("abort", () => removeEntry(this, entry));
    addEntry(this, entry);
  };
  prototype.removeEventListener = function (type, listener, options) {
    removeEntry(this, findEntry(this, type, listener, parseOptions(options).capture));
  };
  prototype.dispatchEvent = dispatchEvent;
  for (const [owner, types] of HANDLER_TYPES) for (const type of types) defineHandler(owner, type);
  Reflect.set(FakeEvent.prototype, Symbol.for("syncsim.isEvent"), true);
  for (const name of ["source", "request", "direction", "key", "primaryKey"])
    Object.defineProperty(IDBCursor.prototype, name, { set: undefined });
  Object.defineProperty(IDBRequest.prototype, "error", {
    set(this: IDBRequest, error: unknown) {
      this._error = error ?? null;
    },
  });
}
