/** `fetch`. A reset between the request and the response gives "committed, but the response was lost". */

import { fileURLToPath } from "node:url";

import type { RealmServices } from "../active-realm.js";
import { readAsset } from "../assets.js";
import { checkGlobalReceiver } from "../browser/global-functions.js";
import { encodeFormData } from "../web/body.js";
import { getConnectionPool } from "./connection-pool.js";
import type { HttpRequest, ResponseHead } from "./http-connection.js";
import { listHeaderTokens, listHeaderValues } from "./http-parser.js";
import { addDecoders, IncomingBody } from "./incoming-body.js";
import { BACKEND_ORIGIN } from "./network.js";

interface HttpResponse {
  head: ResponseHead;
  body: IncomingBody;
}

const MAX_REDIRECT_COUNT = 20;
const REDIRECT_STATUSES = [301, 302, 303, 307, 308];
const NULL_BODY_STATUSES = [204, 205, 304];
/** The client frames a request itself. */
const FRAMING_HEADERS = /^(connection|content-length|host|transfer-encoding|upgrade)$/;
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
  return (target: string | URL, data?: RequestInit["body"]): boolean => {
    const url = new URL(target, BACKEND_ORIGIN);
    if (!/^https?:/.test(url.protocol))
      throw new TypeError(`the beacon's URL ${url.href} is not HTTP`);
    const body = data instanceof FormData ? encodeFormData(data) : data;
    const { size } = new Blob([(body ?? "") as string]);
    const response = sendWithinQuota(realm, size, () => fetch(url, { method: "POST", body }));
    response?.then((received) => received.body?.cancel()).catch(() => undefined);
    return response !== undefined;
  };
}

export function createFetch(realm: RealmServices): typeof fetch {
  return async function fetch(this: unknown, input, init) {
    checkGlobalReceiver(realm, this);
    const target = input instanceof Request ? input : new URL(input, BACKEND_ORIGIN);
    const text = findTextBody(input, init ?? {});
    // The signal is not passed on, because `Request` follows it through a weak reference.
    const request = new Request(target, { ...init, signal: null, ...(text && { body: null }) });
    const signal = init?.signal ?? (input instanceof Request ? input.signal : undefined);
    // It is created here, so that its stack names the caller if the engine does not catch it.
    const networkError = new TypeError(realm.isBrowser ? "Failed to fetch" : "fetch failed");
    if (request.integrity || init?.dispatcher) {
      const name = request.integrity ? "integrity" : "dispatcher";
      realm.runtime.rejectUnsupported(`the option \`${name}\` of \`fetch\``, "omit it");
    }
    const url = new URL(request.url);
    if (/^(data|blob|file):/.test(url.protocol)) return fetchLocalContent(realm, url, networkError);
    const isStreamed = Symbol.asyncIterator in (Object(init?.body) as object);
    const content = request.body && !isStreamed && Buffer.from(await request.arrayBuffer());
    const headers = [...request.headers].filter(([name]) => !FRAMING_HEADERS.test(name));
    // The `isolation` oracle looks for values in the bytes that a client receives.
    const encodings = realm.runtime.contract.isolatesNotebooks ? "identity" : "gzip, deflate";
    const call = new FetchCall(realm, request, signal, networkError);
    const first: HttpRequest = {
      url,
      method: request.method,
      headers: {
        accept: "*/*",
        "accept-encoding": encodings,
        ...(text && { "content-type": "text/plain;charset=UTF-8" }),
        ...Object.fromEntries(headers),
      },
      body: text ?? (content || (request.body ?? undefined)),
    };
    if (!realm.isBrowser || !request.keepalive || !Buffer.isBuffer(first.body)) {
      return call.followRedirects(first);
    }
    const response = sendWithinQuota(realm, first.body.length, () => call.followRedirects(first));
    return response ?? Promise.reject(networkError);
  };
}

/** Returns the bytes of the usual kind of body, for which `Request` need not create a costly stream. */
function findTextBody(input: unknown, { body, method = "GET" }: RequestInit): Buffer | undefined {
  const isPlain = !(input instanceof Request) && !/^(GET|HEAD)$/i.test(method);
  return isPlain && typeof body === "string" ? Buffer.from(body) : undefined;
}

/** Answers a `data:` URL, or the URL of a file that the build has. */
function fetchLocalContent({ runtime }: RealmServices, url: URL, networkError: Error): Response {
  if (url.protocol === "blob:")
    runtime.rejectUnsupported("`fetch` of a blob: URL", "read the `Blob`");
  if (url.protocol === "file:") {
    const content = readAsset(fileURLToPath(url));
    if (!content) throw networkError;
    const type = url.pathname.endsWith(".wasm") ? "application/wasm" : "application/octet-stream";
    return new Response(content, { headers: { "content-type": type } });
  }
  const [, type, base64, data] = /^data:([^,]*?)(;base64)?,([^#]*)/.exec(url.href) ?? [];
  if (data === undefined) throw networkError;
  const text = data.replace(/%([0-9a-f]{2})/gi, (_, hex: string) =>
    String.fromCharCode(parseInt(hex, 16)),
  );
  const headers = { "content-type": type || "text/plain;charset=US-ASCII" };
  return new Response(Buffer.from(text, base64 ? "base64" : "latin1"), { headers });
}

function defineFields(response: Response, fields: object): Response {
  for (const [name, value] of Object.entries(fields) as [string, unknown][]) {
    Object.defineProperty(response, name, { value });
  }
  return response;
}

function redirectExchange(exchange: HttpRequest, status: number, url: URL): HttpRequest {
  const dropsBody =
    status === 303 ? exchange.method !== "HEAD" : status <= 302 && exchange.method === "POST";
  const isDropped = (name: string): boolean =>
    (dropsBody && name.startsWith("content-")) ||
    (url.origin !== exchange.url.origin && /^(authorization|cookie)$/.test(name));
  const entries = Object.entries(exchange.headers).filter(([name]) => !isDropped(name));
  const headers = Object.fromEntries(entries);
  return dropsBody
    ? { url, method: "GET", headers, body: undefined }
    : { ...exchange, url, headers };
}

class FetchCall {
  constructor(
    private readonly realm: RealmServices,
    private readonly request: Request,
    private readonly signal: AbortSignal | undefined,
    private readonly networkError: TypeError,
  ) {}

  async followRedirects(first: HttpRequest): Promise<Response> {
    const { redirect } = this.request;
    let exchange = first;
    for (let redirectCount = 0; redirectCount <= MAX_REDIRECT_COUNT; redirectCount++) {
      this.signal?.throwIfAborted();
      if (!/^https?:/.test(exchange.url.protocol)) break;
      const message = await this.#sendRequest(exchange);
      const { status } = message.head;
      const location =
        REDIRECT_STATUSES.includes(status) && listHeaderValues(message.head, "location")[0];
      const fields = { url: exchange.url.href.split("#")[0], redirected: redirectCount > 0 };
      if (!location || (redirect === "manual" && !this.realm.isBrowser)) {
        return defineFields(this.#createResponse(exchange, message), { ...fields, type: "basic" });
      }
      message.body.cancel();
      if (redirect === "manual") {
        return defineFields(Response.error(), { ...fields, type: "opaqueredirect" });
      }
      if (redirect === "error" || !URL.canParse(location, exchange.url.href)) break;
      exchange = redirectExchange(exchange, status, new URL(location, exchange.url));
      if (exchange.body instanceof ReadableStream) break;
    }
    throw this.networkError;
  }

  #sendRequest(exchange: HttpRequest): Promise<HttpResponse> {
    const { realm, signal } = this;
    const jar = this.request.credentials === "omit" ? undefined : realm.getCookieJar();
    const cookie = jar?.formatHeader(exchange.url);
    const request = cookie ? { ...exchange, headers: { cookie, ...exchange.headers } } : exchange;
    return new Promise((resolve, reject) => {
      const abortRequest = (): void => {
        reject(signal?.reason as Error);
        body.fail(signal?.reason as Error);
      };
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
      signal?.addEventListener("abort", abortRequest);
      body.onEnd = () => signal?.removeEventListener("abort", abortRequest);
    });
  }

  #createResponse({ method }: HttpRequest, { head, body }: HttpResponse): Response {
    const { isBrowser } = this.realm;
    const { status, statusText } = head;
    const headers = head.headers.filter(([name]) => !isBrowser || name !== "set-cookie");
    const isNull = (method === "HEAD" && !isBrowser) || NULL_BODY_STATUSES.includes(status);
    return new Response(isNull ? null : body.createStream(), { status, statusText, headers });
  }

  /** A browser does not say why a request failed. */
  #convertError(cause: Error): Error {
    return this.realm.isBrowser ? this.networkError : Object.assign(this.networkError, { cause });
  }
}
