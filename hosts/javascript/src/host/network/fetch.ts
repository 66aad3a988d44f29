/**
 * `fetch`. Each request has its own connection, so a reset between the request and the response
 * gives "committed, but the response was lost".
 */

import type { Connection } from "../../node.js";
import { copyBytes } from "../bytes.js";
import { UnsupportedError } from "../failure.js";
import type { Runtime } from "../runtime.js";
import { decodeFrame, encodeFrame, FrameType, splitHead } from "./frame.js";
import { BACKEND_ORIGIN, type Network } from "./network.js";
import { refuseOptions } from "./refusals.js";

export interface RequestHead {
  url: string;
  method: string;
  headers: [string, string][];
}

export interface ResponseHead {
  status: number;
  statusText: string;
  headers: [string, string][];
  /** False if `responseChunk` frames and a `responseEnd` frame follow. */
  isComplete: boolean;
}

/** What the requests of one call of `fetch` share. */
interface Call {
  runtime: Runtime;
  signal: AbortSignal | undefined;
  /** Created in the call, so that its stack names the caller if the engine does not catch it. */
  networkError: TypeError;
}

const MAX_REDIRECT_COUNT = 20;
const REDIRECT_STATUSES = [301, 302, 303, 307, 308];
const NULL_BODY_STATUSES = [204, 205, 304];
const DECODERS = new Map<string, "gunzipSync" | "inflateSync" | "brotliDecompressSync">([
  ["gzip", "gunzipSync"],
  ["x-gzip", "gunzipSync"],
  ["deflate", "inflateSync"],
  ["br", "brotliDecompressSync"],
]);

export function createFetch(network: Network): typeof fetch {
  const { runtime } = network;
  return async (input, init) => {
    const target = input instanceof Request ? input : new URL(input, BACKEND_ORIGIN);
    // The signal is not passed on, because `Request` follows it through a weak reference.
    const request = new Request(target, { ...init, signal: null });
    const signal = init?.signal ?? (input instanceof Request ? input.signal : undefined);
    const call: Call = { runtime, signal, networkError: new TypeError("fetch failed") };
    const { url, method, integrity } = request;
    refuseOptions("`fetch`", { ...init, integrity }, ["dispatcher", "integrity"]);
    if (/^(data|blob|file):/.test(url)) {
      runtime.rejectUnsupported(
        `\`fetch\` of a ${new URL(url).protocol} URL`,
        "import the content",
      );
    }
    let head: RequestHead = { url, method, headers: [...request.headers] };
    const mayBeStream =
      input instanceof Request || Symbol.asyncIterator in (Object(init?.body) as object);
    let body = await readRequestBody(call, request, mayBeStream);
    for (let redirectCount = 0; redirectCount <= MAX_REDIRECT_COUNT; redirectCount++) {
      signal?.throwIfAborted();
      if (!/^https?:/.test(head.url)) break;
      const connection = network.connectToBackend("fetch");
      const frame = encodeFrame(FrameType.request, body, head);
      connection.onOpen = () => connection.send(frame);
      const response = await receiveResponse(call, connection, head.method);
      const location =
        REDIRECT_STATUSES.includes(response.status) && response.headers.get("location");
      if (!location || request.redirect === "manual") {
        const fields = {
          url: head.url.split("#")[0],
          redirected: redirectCount > 0,
          type: "basic",
        };
        for (const [name, value] of Object.entries(fields)) {
          Object.defineProperty(response, name, { value });
        }
        return response;
      }
      connection.close();
      if (request.redirect === "error" || !URL.canParse(location, head.url)) break;
      head = followRedirect(head, response.status, new URL(location, head.url));
      if (head.method === "GET") body = new ArrayBuffer(0);
    }
    throw call.networkError;
  };
}

/** A request is one frame, so a stream must end before virtual time passes. */
function readRequestBody(call: Call, request: Request, mayBeStream: boolean): Promise<ArrayBuffer> {
  const content = request.arrayBuffer();
  if (!mayBeStream) return content;
  let isRead = false;
  const markAsRead = () => (isRead = true);
  content.then(markAsRead, markAsRead);
  call.runtime.tasks.queueFinalTask(() => {
    if (!isRead) refuseCall(call, "a request body that is streamed over time", "use a `WebSocket`");
  });
  return content;
}

/** Ends the execution as `unsupported`, at the source line that called `fetch`. */
function refuseCall({ runtime, networkError }: Call, api: string, advice: string): void {
  runtime.fail(Object.assign(new UnsupportedError(api, advice), { stack: networkError.stack }));
}

function followRedirect(head: RequestHead, status: number, url: URL): RequestHead {
  const dropsBody =
    status === 303 ? head.method !== "HEAD" : status <= 302 && head.method === "POST";
  const isCrossOrigin = url.origin !== new URL(head.url).origin;
  const isDropped = (name: string): boolean =>
    (dropsBody && name.startsWith("content-")) ||
    (isCrossOrigin && /^(authorization|cookie)$/.test(name));
  const headers = head.headers.filter(([name]) => !isDropped(name));
  return { url: url.href, method: dropsBody ? "GET" : head.method, headers };
}

function listEncodings(head: ResponseHead): string[] {
  const header = head.headers.find(([name]) => name === "content-encoding")?.[1] ?? "";
  const encodings = header.toLowerCase().split(/\s*,\s*/);
  return encodings.every((encoding) => DECODERS.has(encoding)) ? encodings : [];
}

function decodeContent(encodings: string[], content: Buffer): Uint8Array {
  let decoded = content;
  for (const encoding of encodings.toReversed()) {
    const decoder = DECODERS.get(encoding);
    if (decoder) decoded = process.getBuiltinModule("node:zlib")[decoder](decoded);
  }
  return copyBytes(decoded);
}

/** An abort or an invalid encoding fails the read of a body, even after it has arrived. */
function createCompleteBody({ signal }: Call, head: ResponseHead, content: Buffer) {
  const encodings = listEncodings(head);
  if (!signal && encodings.length === 0) return copyBytes(content);
  const pull = (controller: ReadableStreamDefaultController<Uint8Array>): void => {
    signal?.throwIfAborted();
    if (content.length > 0) controller.enqueue(decodeContent(encodings, content));
    controller.close();
  };
  return new ReadableStream({ pull }, { highWaterMark: 0 });
}

function receiveResponse(call: Call, connection: Connection, method: string): Promise<Response> {
  const { signal, networkError } = call;
  return new Promise((resolve, reject) => {
    let stream: ReadableStreamDefaultController<Uint8Array> | undefined;
    const closeConnection = (): void => {
      signal?.removeEventListener("abort", abortRequest);
      connection.close();
    };
    const failRequest = (error: Error): void => {
      closeConnection();
      reject(error);
      stream?.error(error);
    };
    const abortRequest = (): void => failRequest(signal?.reason as Error);
    const createBody = (head: ResponseHead, content: Buffer) => {
      if (head.isComplete) {
        closeConnection();
        const hasBody = method !== "HEAD" && !NULL_BODY_STATUSES.includes(head.status);
        return hasBody ? createCompleteBody(call, head, content) : null;
      }
      if (listEncodings(head).length > 0) {
        refuseCall(call, "a compressed, streamed response", "omit `content-encoding`");
      }
      const start = (controller: ReadableStreamDefaultController<Uint8Array>): void => {
        stream = controller;
        if (content.length > 0) controller.enqueue(copyBytes(content));
      };
      return new ReadableStream({ start, cancel: closeConnection });
    };
    signal?.addEventListener("abort", abortRequest);
    connection.onClose = (reason) => failRequest(Object.assign(networkError, { cause: reason }));
    connection.onMessage = (payload) => {
      const frame = decodeFrame(payload);
      if (frame.type === FrameType.response) {
        const [head, content] = splitHead(frame) as [ResponseHead, Buffer];
        resolve(new Response(createBody(head, content), head));
      } else if (frame.type === FrameType.responseChunk) {
        stream?.enqueue(copyBytes(frame.body));
      } else {
        closeConnection();
        stream?.close();
      }
    };
  });
}
