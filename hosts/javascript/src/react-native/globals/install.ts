/** Gives a process the globals of a release build of React Native. It is evaluated before the entry module. */

import { device, hostGlobals } from "../device.js";
import { createTrap } from "../traps.js";
import { defineGlobal } from "./host-scope.js";
import { WebSocket, XMLHttpRequest } from "./network.js";
import { URL } from "./url.js";
// It must listen from the start, also if the engine imports `react-native` later.
import "../modules/app-state.js";

// React Native takes these from the same packages.
import { AbortController, AbortSignal } from "abort-controller/dist/abort-controller.js";
import "whatwg-fetch";

const UNSIMULATED_GLOBALS = [
  ...["alert", "requestIdleCallback", "cancelIdleCallback", "File", "PerformanceObserver"],
  ...["DOMRect", "DOMRectReadOnly", "Node", "Document", "Element", "HTMLElement", "Text"],
];

type ErrorHandler = (error: unknown, isFatal: boolean) => void;

const pendingImmediates = new Set<number>();
let lastImmediateId = 0;

/** An immediate is a microtask. */
function setImmediate(callback: (...values: unknown[]) => void, ...values: unknown[]): number {
  const id = ++lastImmediateId;
  pendingImmediates.add(id);
  hostGlobals.queueMicrotask(() => pendingImmediates.delete(id) && callback(...values));
  return id;
}

/** The default handler ends the app for a fatal error. */
let errorHandler: ErrorHandler = (error, isFatal) => {
  if (isFatal) device.fail(error);
  else console.error(error);
};
hostGlobals.process.on("uncaughtException", (error) => errorHandler(error, true));

const { setTimeout, clearTimeout, performance } = globalThis;
const GLOBALS = {
  __DEV__: false,
  process: { env: { NODE_ENV: "production" } },
  navigator: { product: "ReactNative" },
  ErrorUtils: {
    getGlobalHandler: (): ErrorHandler => errorHandler,
    setGlobalHandler: (handler: ErrorHandler): void => void (errorHandler = handler),
    reportError: (error: unknown): void => errorHandler(error, false),
    reportFatalError: (error: unknown): void => errorHandler(error, true),
  },
  setImmediate,
  clearImmediate: (id: number): void => void pendingImmediates.delete(id),
  requestAnimationFrame: (callback: (millis: number) => void): unknown =>
    setTimeout(() => callback(performance.now()), 0),
  cancelAnimationFrame: clearTimeout,
  AbortController,
  AbortSignal,
  URL,
  WebSocket,
  XMLHttpRequest,
};

for (const [name, value] of Object.entries(GLOBALS)) defineGlobal(name, value);
for (const name of UNSIMULATED_GLOBALS)
  defineGlobal(name, createTrap(name, "bundle the engine without its user interface"));
