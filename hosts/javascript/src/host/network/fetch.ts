/** `fetch`. A reset between the request and the response gives "committed, but the response was lost". */

import type { ClientRequest, IncomingMessage } from "node:http";
import { pipeline, type Readable } from "node:stream";
import { fileURLToPath } from "node:url";

import type { RealmServices } from "../active-realm.js";
import { readAsset } from "../assets.js";
import { loadZlib } from "../node/lazy-zlib.js";
import { createBodyStream, listHeaders, startRequest } from "./http-client.js";
import { BACKEND_ORIGIN } from "./network.js";

/** One request of a call of `fetch`, which makes another for each redirect. */
interface Exchange {
  url: URL;
  method: string;
  headers: Record<string, string>;
  body: Buffer | ReadableStream<Uint8Array> | undefined;
}

const MAX_REDIRECT_COUNT = 20;
const REDIRECT_STATUSES = [301, 302, 303, 307, 308];
const NULL_BODY_STATUSES = [204, 205, 304];
/** The client frames a request itself. */
const FRAMING_HEADERS = /^(connection|content-length|host|transfer-encoding|upgrade)$/;
const DECODERS = new Map([
  ["gzip", "Gunzip"],
  ["x-gzip", "Gunzip"],
  ["deflate", "Inflate"],
  ["br", "BrotliDecompress"],
]);

export function createFetch(realm: RealmServices): typeof fetch {
  return async (input, init) => {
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
    return call.followRedirects({
      url,
      method: request.method,
      headers: {
        accept: "*/*",
        "accept-encoding": encodings,
        ...(text && { "content-type": "text/plain;charset=UTF-8" }),
        ...Object.fromEntries(headers),
      },
      body: text ?? (content || (request.body ?? undefined)),
    });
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

function redirectExchange(exchange: Exchange, status: number, url: URL): Exchange {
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

function decodeContent(message: IncomingMessage): Readable {
  const encodings = message.headers["content-encoding"]?.toLowerCase().split(/\s*,\s*/) ?? [];
  if (!encodings.every((encoding) => DECODERS.has(encoding))) return message;
  return encodings.reduceRight<Readable>((source, encoding) => {
    const decoder = loadZlib().createStream(DECODERS.get(encoding) ?? "");
    return pipeline(source, decoder, () => undefined);
  }, message);
}

async function uploadStream(outgoing: ClientRequest, body: ReadableStream<Uint8Array>) {
  outgoing.setHeader("transfer-encoding", "chunked").flushHeaders();
  for await (const chunk of body) {
    if (outgoing.destroyed) return;
    if (!outgoing.write(chunk)) await new Promise((resolve) => outgoing.once("drain", resolve));
  }
  outgoing.end();
}

class FetchCall {
  constructor(
    private readonly realm: RealmServices,
    private readonly request: Request,
    private readonly signal: AbortSignal | undefined,
    private readonly networkError: TypeError,
  ) {}

  async followRedirects(first: Exchange): Promise<Response> {
    const { redirect } = this.request;
    let exchange = first;
    for (let redirectCount = 0; redirectCount <= MAX_REDIRECT_COUNT; redirectCount++) {
      this.signal?.throwIfAborted();
      if (!/^https?:/.test(exchange.url.protocol)) break;
      const message = await this.#sendRequest(exchange);
      const { statusCode: status = 0, headers } = message;
      const location = REDIRECT_STATUSES.includes(status) && headers.location;
      const fields = { url: exchange.url.href.split("#")[0], redirected: redirectCount > 0 };
      if (!location || (redirect === "manual" && !this.realm.isBrowser)) {
        return defineFields(this.#createResponse(exchange, message), { ...fields, type: "basic" });
      }
      message.destroy();
      if (redirect === "manual") {
        return defineFields(Response.error(), { ...fields, type: "opaqueredirect" });
      }
      if (redirect === "error" || !URL.canParse(location, exchange.url.href)) break;
      exchange = redirectExchange(exchange, status, new URL(location, exchange.url));
      if (exchange.body instanceof ReadableStream) break;
    }
    throw this.networkError;
  }

  #sendRequest({ url, method, headers, body }: Exchange): Promise<IncomingMessage> {
    const { realm, signal } = this;
    const usesCookies = this.request.credentials !== "omit";
    const outgoing = startRequest(realm, url, method, headers, usesCookies);
    return new Promise((resolve, reject) => {
      const abortRequest = (): void => {
        reject(signal?.reason as Error);
        outgoing.destroy();
      };
      signal?.addEventListener("abort", abortRequest);
      outgoing.once("close", () => signal?.removeEventListener("abort", abortRequest));
      outgoing.on("error", (cause) => reject(this.#convertError(cause)));
      outgoing.once("response", resolve);
      if (body instanceof ReadableStream) {
        uploadStream(outgoing, body).catch((error: unknown) => outgoing.destroy(error as Error));
      } else {
        if (body) outgoing.setHeader("content-length", body.length);
        outgoing.end(body);
      }
    });
  }

  #createResponse({ method }: Exchange, message: IncomingMessage): Response {
    const { statusCode: status = 0, statusMessage: statusText } = message;
    const isVisible = ([name]: string[]) =>
      !this.realm.isBrowser || !/^set-cookie$/i.test(name ?? "");
    const init = { status, statusText, headers: listHeaders(message).filter(isVisible) };
    if ((method === "HEAD" && !this.realm.isBrowser) || NULL_BODY_STATUSES.includes(status)) {
      message.resume();
      return new Response(null, init);
    }
    if (method === "HEAD") return new Response(createBodyStream(message), init);
    const convertError = (cause: Error) => this.#convertError(cause);
    return new Response(createBodyStream(decodeContent(message), this.signal, convertError), init);
  }

  /** A browser does not say why a request failed. */
  #convertError(cause: Error): Error {
    return this.realm.isBrowser ? this.networkError : Object.assign(this.networkError, { cause });
  }
}
