/** `fetch`. A reset between the request and the response gives "committed, but the response was lost". */

import { types } from "node:util";

import type { RealmServices } from "../active-realm.js";
import { toBuffer } from "../bytes.js";
import { checkGlobalReceiver } from "../browser/global-functions.js";
import { createNodeError } from "../node/system-error.js";
import { Body, isContent } from "../web/fetch/body.js";
import { HeaderTable } from "../web/fetch/headers.js";
import { parseRequestArguments } from "../web/fetch/request.js";
import type { RequestInit, RequestState } from "../web/fetch/request-state.js";
import {
  createResponse,
  createResponseState,
  NULL_BODY_STATUSES,
  REDIRECT_STATUSES,
  type Response,
} from "../web/fetch/response.js";
import { hasBlockedPort } from "./blocked-ports.js";
import { getConnectionPool } from "./connection-pool.js";
import type { HttpRequest, ResponseHead } from "./http-connection.js";
import { listHeaderTokens, listHeaderValues } from "./http-parser.js";
import { addDecoders, IncomingBody } from "./incoming-body.js";
import { fetchLocalContent } from "./local-content.js";
import { BACKEND_ORIGIN } from "./network.js";
import {
  checkStreamLength,
  createLengthError,
  findDeclaredLength,
  findHeaderError,
  listRequestHeaders,
} from "./request-headers.js";

export type Fetch = (input: unknown, init?: RequestInit) => Promise<Response>;

interface HttpResponse {
  head: ResponseHead;
  body: IncomingBody;
}

const MAX_REDIRECT_COUNT = 20;
/** Node neither completes nor fails a request whose body exceeds its `content-length`. */
const STALLED = Symbol("stalled");
/** Node's limit on the names and values of a response's headers. */
const MAX_NODE_HEADER_BYTES = 16 << 10;
/** A browser's limit on the bodies of a page's pending `keepalive` requests and beacons. */
const MAX_KEEPALIVE_BYTES = 64 << 10;

const keepaliveByteCounts = new WeakMap<RealmServices, number>();

/** Calls `send` with `byteCount` charged to the quota. Returns nothing if that would exceed it. */
function sendWithinQuota(realm: RealmServices, byteCount: number, send: () => Promise<Response>) {
  const getByteCount = () => keepaliveByteCounts.get(realm) ?? 0;
  if (getByteCount() + byteCount > MAX_KEEPALIVE_BYTES) return undefined;
  keepaliveByteCounts.set(realm, getByteCount() + byteCount);
  return send().finally(() => keepaliveByteCounts.set(realm, getByteCount() - byteCount));
}

/** Returns `navigator.sendBeacon`. */
export function createSendBeacon(realm: RealmServices) {
  const fetch = createFetch(realm);
  return (target: string | URL, data: unknown = null): boolean => {
    const url = new URL(target, BACKEND_ORIGIN);
    if (!/^https?:/.test(url.protocol))
      throw new TypeError(`the beacon's URL ${url.href} is not HTTP`);
    const body = data === null ? undefined : Body.extract(data);
    const byteCount = body ? body.getByteCount() : 0;
    if (byteCount === undefined) throw new TypeError("the data of a beacon cannot be a stream");
    const response = sendWithinQuota(realm, byteCount, () => fetch(url, { method: "POST", body }));
    response?.then((received) => received.body?.cancel()).catch(() => undefined);
    return response !== undefined;
  };
}

export function createFetch(realm: RealmServices): Fetch {
  return async function fetch(this: unknown, input, init) {
    checkGlobalReceiver(realm, this);
    const request = parseRequestArguments(input, init);
    const { url, body, options } = request;
    // It is created here, so that its stack names the caller if the engine does not catch it.
    const networkError = new TypeError(realm.isBrowser ? "Failed to fetch" : "fetch failed");
    if (options.integrity || init?.dispatcher) {
      const name = options.integrity ? "integrity" : "dispatcher";
      realm.runtime.rejectUnsupported(`the option \`${name}\` of \`fetch\``, "omit it");
    }
    if (/^(data|blob|file):/.test(url.protocol)) return fetchLocalContent(realm, url, networkError);
    const upload = body?.hasKnownLength ? body.readAll() : body?.getStream();
    const content = types.isPromise(upload) ? await upload : upload;
    const call = new FetchCall(realm, request, networkError);
    if (!realm.isBrowser || !options.keepalive || !isContent(content)) return call.run(content);
    const response = sendWithinQuota(realm, toBuffer(content).length, () => call.run(content));
    return response ?? Promise.reject(networkError);
  };
}

function redirectExchange(exchange: HttpRequest, status: number, url: URL): HttpRequest {
  const dropsBody =
    status === 303 ? exchange.method !== "HEAD" : status <= 302 && exchange.method === "POST";
  const isDropped = (name: string): boolean =>
    (dropsBody && name.startsWith("content-")) ||
    (url.origin !== exchange.url.origin && /^(authorization|cookie)$/.test(name));
  const headers = exchange.headers.filter(([name]) => !isDropped(name));
  return dropsBody
    ? { url, method: "GET", headers, body: undefined }
    : { ...exchange, url, headers };
}

class FetchCall {
  readonly #signal: AbortSignal | undefined;

  constructor(
    private readonly realm: RealmServices,
    private readonly request: RequestState,
    private readonly networkError: TypeError,
  ) {
    this.#signal = request.abortSource?.signal;
  }

  /** Sends the request with `content`, and follows the redirects. */
  async run(content: HttpRequest["body"]): Promise<Response> {
    const { url, method, options } = this.request;
    const body = this.realm.runtime.platform === "node" ? this.#checkHeaders(content) : content;
    if (body === STALLED) return this.#waitForAbort();
    const headers = listRequestHeaders(this.realm, this.request);
    let exchange: HttpRequest = { url, method, headers, body };
    for (let redirectCount = 0; redirectCount <= MAX_REDIRECT_COUNT; redirectCount++) {
      if (this.#signal?.aborted) throw this.#signal.reason as Error;
      if (!/^https?:/.test(exchange.url.protocol) || hasBlockedPort(exchange.url)) break;
      const message = await this.#sendRequest(exchange);
      this.#checkHeaderSize(message);
      const { status } = message.head;
      const location =
        REDIRECT_STATUSES.includes(status) && listHeaderValues(message.head, "location")[0];
      if (!location || (options.redirect === "manual" && !this.realm.isBrowser)) {
        return this.#createResponse(exchange, message, redirectCount > 0);
      }
      message.body.cancel();
      if (options.redirect === "manual") {
        const state = createResponseState(0, new HeaderTable("immutable"));
        return createResponse({ ...state, type: "opaqueredirect", url: removeFragment(url) });
      }
      if (options.redirect === "error" || !URL.canParse(location, exchange.url.href)) break;
      exchange = redirectExchange(exchange, status, new URL(location, exchange.url));
      if (exchange.body !== undefined && !isContent(exchange.body)) break;
    }
    throw this.networkError;
  }

  /** Node does not correct the engine's headers. Returns the body to send if it accepts them. */
  #checkHeaders(body: HttpRequest["body"]): HttpRequest["body"] | typeof STALLED {
    const error = findHeaderError(this.request);
    if (error) throw this.#convertError(error);
    const declaredLength = findDeclaredLength(this.request);
    if (body === undefined || declaredLength === undefined) return body;
    if (!isContent(body)) return checkStreamLength(body, declaredLength);
    if (Buffer.byteLength(body) < declaredLength) throw this.#convertError(createLengthError());
    return Buffer.byteLength(body) > declaredLength ? STALLED : body;
  }

  #waitForAbort(): Promise<never> {
    const signal = this.#signal;
    signal?.throwIfAborted();
    return new Promise((_, reject) =>
      signal?.addEventListener("abort", () => reject(signal.reason as Error)),
    );
  }

  #checkHeaderSize({ head, body }: HttpResponse): void {
    if (this.realm.runtime.platform !== "node") return;
    if (head.headers.flat().join("").length < MAX_NODE_HEADER_BYTES) return;
    body.cancel();
    throw this.#convertError(createNodeError("UND_ERR_HEADERS_OVERFLOW", "Headers Overflow Error"));
  }

  #sendRequest(exchange: HttpRequest): Promise<HttpResponse> {
    const { realm } = this;
    const signal = this.#signal;
    const jar = this.request.options.credentials === "omit" ? undefined : realm.getCookieJar();
    const cookie = jar?.formatHeader(exchange.url);
    const request: HttpRequest = cookie
      ? { ...exchange, headers: [["cookie", cookie], ...exchange.headers] }
      : exchange;
    return new Promise((resolve, reject) => {
      const source = getConnectionPool(realm).sendRequest(request, {
        onResponse(head) {
          jar?.storeCookies(realm, exchange.url, listHeaderValues(head, "set-cookie"));
          resolve({ head, body });
          const hasContent =
            exchange.method !== "HEAD" && !NULL_BODY_STATUSES.includes(head.status);
          return addDecoders(body, hasContent ? listHeaderTokens(head, "content-encoding") : []);
        },
        onError: (cause) => {
          reject(this.#convertError(cause));
          body.cancel();
        },
      });
      const body: IncomingBody = new IncomingBody(source, signal, (cause) =>
        this.#convertError(cause),
      );
      if (!signal) return;
      const abortRequest = (): void => {
        reject(signal.reason as Error);
        body.fail(signal.reason as Error);
      };
      signal.addEventListener("abort", abortRequest);
      body.onEnd = () => signal.removeEventListener("abort", abortRequest);
    });
  }

  #createResponse(
    { method, url }: HttpRequest,
    { head, body }: HttpResponse,
    isRedirected: boolean,
  ) {
    const { isBrowser } = this.realm;
    const { status, statusText } = head;
    const headers = new HeaderTable(isBrowser ? "response" : "none").appendAll(head.headers);
    headers.guard = "immutable";
    const isNull = (method === "HEAD" && !isBrowser) || NULL_BODY_STATUSES.includes(status);
    return createResponse({
      type: "basic",
      url: removeFragment(url),
      isRedirected,
      status,
      statusText,
      headers,
      body: isNull ? undefined : new Body(body),
    });
  }

  /** A browser does not say why a request failed. */
  #convertError(cause: Error): Error {
    return this.realm.isBrowser ? this.networkError : Object.assign(this.networkError, { cause });
  }
}

function removeFragment({ href }: URL): string {
  const index = href.indexOf("#");
  return index < 0 ? href : href.slice(0, index);
}
