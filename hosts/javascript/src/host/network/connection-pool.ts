/**
 * The HTTP connections of one process. If a reused connection is reset or closed before the head
 * of the response, Chromium assumes that the server had closed it while it was idle, and sends the
 * request again, whatever its method. One `fetch` can therefore reach a handler twice. So does OkHttp on Android.
 * Node never resends.
 */

import type { RealmServices } from "../active-realm.js";
import { isContent } from "../web/fetch/body.js";
import { ConnectionLimit } from "./connection-limit.js";
import {
  CLOSED_ERROR_CODE,
  HttpConnection,
  type HttpRequest,
  type ResponseListener,
} from "./http-connection.js";
import type { BodySource } from "./incoming-body.js";
import { getPort } from "./network.js";

const IDLE_TIMEOUT_MICROS = { browser: 300_000_000, node: 4_000_000, "react-native": 300_000_000 };
const RESEND_ERROR_CODES = ["ECONNRESET", "ECONNABORTED", "EPIPE", CLOSED_ERROR_CODE];

interface IdleConnection {
  connection: HttpConnection;
  origin: string;
  expiryMicros: number;
}

class ConnectionPool {
  /** The most recently used one is the last. */
  #idleConnections: IdleConnection[] = [];
  readonly #limit: ConnectionLimit;

  constructor(private readonly page: RealmServices) {
    this.#limit = new ConnectionLimit(page);
    if (!page.isBrowser) return;
    // Chromium closes its idle connections when the device's network changes.
    page.runtime.globalEvents.addEventListener("offline", () => this.#closeExpired(Infinity));
  }

  sendRequest(request: HttpRequest, listener: ResponseListener): BodySource {
    const mayResend = this.page.runtime.platform !== "node" && isContent(request.body ?? "");
    const { origin } = request.url;
    let attempt: BodySource | undefined;
    // Each resend removes an idle connection, so their number is bounded.
    const startAttempt = (): void => {
      const reused = this.#takeIdleConnection(origin);
      const connection = reused ?? this.#connect(request.url);
      this.#limit.markAsBusy(origin, connection);
      attempt = connection.sendRequest(request, {
        onResponse: (head) => listener.onResponse(head),
        onError(error) {
          const isResent = reused && mayResend && RESEND_ERROR_CODES.includes(error.code ?? "");
          if (isResent) startAttempt();
          else listener.onError(error);
        },
      });
    };
    this.#limit.addRequest(origin, startAttempt);
    return {
      setPaused: (isPaused) => attempt?.setPaused(isPaused),
      cancel: () => {
        this.#limit.removeRequest(origin, startAttempt);
        attempt?.cancel();
      },
    };
  }

  #connect(url: URL): HttpConnection {
    const { network, runtime } = this.page;
    const { origin } = url;
    const handleIdle = (): void => {
      const expiryMicros = runtime.monotonicMicros + IDLE_TIMEOUT_MICROS[runtime.platform];
      this.#idleConnections.push({ connection, origin, expiryMicros });
      releaseConnection();
    };
    const releaseConnection = (): void => this.#limit.releaseConnection(origin, connection);
    const connection = new HttpConnection(
      network.connect(url.hostname, getPort(url)),
      handleIdle,
      releaseConnection,
    );
    return connection;
  }

  /** As in Chromium, a connection expires at the next request, and not by a timer. */
  #takeIdleConnection(origin: string): HttpConnection | undefined {
    this.#closeExpired(this.page.runtime.monotonicMicros);
    const index = this.#idleConnections.findLastIndex((idle) => idle.origin === origin);
    return index < 0 ? undefined : this.#idleConnections.splice(index, 1)[0]?.connection;
  }

  #closeExpired(nowMicros: number): void {
    for (const { connection, expiryMicros } of this.#idleConnections) {
      if (expiryMicros <= nowMicros) connection.close();
    }
    this.#idleConnections = this.#idleConnections.filter((idle) => !idle.connection.isClosed);
  }
}

const pools = new WeakMap<RealmServices, ConnectionPool>();

/** A page shares its pool with its workers. */
export function getConnectionPool({ page }: RealmServices): ConnectionPool {
  const pool = pools.get(page) ?? new ConnectionPool(page);
  pools.set(page, pool);
  return pool;
}
