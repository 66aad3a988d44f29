/**
 * `headersTimeout` and `requestTimeout` of an HTTP server. Node examines its connections periodically. Here
 * that timer runs only while a request is incomplete, so that an idle server has none.
 */

import type { IncomingMessage, Server } from "node:http";

import { getActiveRealm } from "../active-realm.js";
import { MAX_DELAY_MILLIS } from "../timers.js";
import type { Socket } from "./socket.js";
import { createNodeError } from "./system-error.js";

/** An upgraded socket has no parser. */
type ParsedSocket = Socket & { parser?: unknown };

interface RequestState {
  /** The time of the connection, or of the first byte after the previous request. */
  startMicros: number;
  /** It is absent until the headers are complete. */
  request?: IncomingMessage;
}

const states = new WeakMap<object, RequestState>();

/** Call it when `request` has got its headers or its trailers. */
export function recordRequestHeaders(request: IncomingMessage): void {
  const state = states.get(request.socket);
  if (!state || state.request === request) return;
  if (state.request) state.startMicros = getActiveRealm().runtime.monotonicMicros;
  state.request = request;
}

function findIncompleteRequest(socket: ParsedSocket): RequestState | undefined {
  const state = socket.parser && !socket.destroyed ? states.get(socket) : undefined;
  return state?.request?.complete ? undefined : state;
}

export class RequestTimeouts {
  readonly #realm = getActiveRealm();
  #isCheckScheduled = false;

  constructor(
    private readonly server: Server,
    private readonly sockets: ReadonlySet<ParsedSocket>,
  ) {}

  /** Call it for a new `socket`, and before each of its chunks is parsed. */
  recordActivity(socket: ParsedSocket): void {
    const state = states.get(socket);
    if (!state || state.request?.complete)
      states.set(socket, { startMicros: this.#realm.runtime.monotonicMicros });
    if (this.#isCheckScheduled || !socket.parser) return;
    this.#realm.runtime.tasks.queueFinalTask(() => {
      if (findIncompleteRequest(socket)) this.#scheduleCheck();
    });
  }

  #scheduleCheck(): void {
    const { headersTimeout, requestTimeout } = this.server;
    if (this.#isCheckScheduled || !(headersTimeout || requestTimeout)) return;
    this.#isCheckScheduled = true;
    const intervalMillis = Reflect.get(this.server, "connectionsCheckingInterval") as number;
    const delayMillis = Math.min(intervalMillis, MAX_DELAY_MILLIS);
    this.#realm.timers.startNamedTimer(
      "request timeouts",
      () => this.#expireRequests(),
      delayMillis,
    );
  }

  #expireRequests(): void {
    const { headersTimeout, requestTimeout } = this.server;
    this.#isCheckScheduled = false;
    for (const socket of this.sockets) {
      const state = findIncompleteRequest(socket);
      if (!state) continue;
      const { startMicros, request } = state;
      const ageMillis = (this.#realm.runtime.monotonicMicros - startMicros) / 1000;
      const timeouts = request ? [requestTimeout] : [requestTimeout, headersTimeout];
      if (!timeouts.some((millis) => millis > 0 && ageMillis >= millis)) continue;
      states.delete(socket);
      // Node's listener answers with 408 and closes the socket, unless the server handles `clientError`.
      socket.emit("error", createNodeError("ERR_HTTP_REQUEST_TIMEOUT", "Request timeout"));
    }
    if ([...this.sockets].some(findIncompleteRequest)) this.#scheduleCheck();
  }
}
