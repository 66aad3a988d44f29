/** The globals that Expo's runtime adds to React Native's, or replaces. */

import { hostGlobals } from "../device.js";
import { findBlobContent } from "./blob.js";
import { defineGlobal, retainedGlobals } from "./host-scope.js";
import { checkAbsoluteUrl } from "./network.js";

/** The options of a request. A `Request` of whatwg-fetch has its body in `_bodyInit`. */
type RequestFields = RequestInit & { url?: string; _bodyInit?: unknown };

const createFetchError = (message: string, cause?: unknown): Error =>
  new Error(`fetch failed: ${message}`, { cause });

/** `expo/fetch`, whose response has a stream. Unlike React Native's own `fetch`, it needs no timer. */
export async function fetchWithStreams(input: unknown, init?: RequestFields): Promise<Response> {
  const request: RequestFields = input instanceof Request ? input : {};
  const url = request.url ?? String(input);
  checkAbsoluteUrl(url);
  const body = init?._bodyInit ?? init?.body ?? request._bodyInit;
  const signal = init?.signal ?? request.signal;
  if (signal?.aborted) throw createFetchError("The operation was aborted.", signal.reason);
  const controller = new hostGlobals.AbortController();
  signal?.addEventListener("abort", () => controller.abort(), { once: true });
  const { fetch } = hostGlobals;
  try {
    return await fetch(url, {
      method: init?.method ?? request.method,
      headers: [...new Headers(init?.headers ?? request.headers)],
      body: findBlobContent(body) ?? (body as RequestInit["body"]),
      credentials: init?.credentials ?? request.credentials,
      redirect: init?.redirect ?? request.redirect,
      duplex: "half",
      signal: controller.signal,
    });
  } catch (error) {
    const { message, cause } = error as Error;
    throw createFetchError(cause instanceof Error ? cause.message : message);
  }
}

function abortWithReason(controller: AbortController, reason: unknown): void {
  if (controller.signal.aborted) return;
  Object.defineProperty(controller.signal, "reason", { configurable: true, value: reason });
  controller.abort();
}

const ABORT_SIGNAL_FUNCTIONS = {
  timeout(millis: number): AbortSignal {
    const controller = new AbortController();
    const reason = new DOMException("The signal timed out.", "TimeoutError");
    setTimeout(() => abortWithReason(controller, reason), millis);
    return controller.signal;
  },
  any(signals: AbortSignal[]): AbortSignal {
    const controller = new AbortController();
    for (const signal of signals) {
      const followSignal = (): void => abortWithReason(controller, signal.reason);
      if (signal.aborted) followSignal();
      else signal.addEventListener("abort", followSignal);
    }
    return controller.signal;
  },
};

let isInstalled = false;

export function installExpoGlobals(): void {
  if (isInstalled) return;
  isInstalled = true;
  const { URL, TextDecoder } = hostGlobals;
  const globals = { ...retainedGlobals, URL, TextDecoder, fetch: fetchWithStreams };
  for (const [name, value] of Object.entries(globals))
    if (name !== "XMLHttpRequest" && name !== "WebSocket") defineGlobal(name, value);
  Object.assign(AbortSignal, ABORT_SIGNAL_FUNCTIONS);
}
