/**
 * `fetch` and its server side. Each request has its own connection, so a reset between the request
 * and the response gives "committed, but the response was lost".
 */

import type { Connection } from "../../node.js";
import { copyBytes } from "../bytes.js";
import { decodeFrame, encodeFrame, type Frame, FrameType, splitHead } from "./frame.js";
import type { Network } from "./network.js";

interface RequestHead {
  url: string;
  method: string;
  headers: [string, string][];
}

interface ResponseHead {
  status: number;
  statusText: string;
  headers: [string, string][];
  /** False if `responseChunk` frames and a `responseEnd` frame follow. */
  isComplete: boolean;
}

type RequestHandler = (request: Request) => Response | Promise<Response>;

/** The origin that relative URLs are resolved against. */
const BACKEND_ORIGIN = "https://backend";

export function createFetch(network: Network): typeof fetch {
  return async (input, init) => {
    const target = input instanceof Request ? input : new URL(input, BACKEND_ORIGIN);
    // The signal is not passed on, because `Request` follows it through a weak reference.
    const request = new Request(target, { ...init, signal: null });
    const signal = init?.signal ?? (input instanceof Request ? input.signal : undefined);
    const { url, method } = request;
    const head: RequestHead = { url, method, headers: [...request.headers] };
    const frame = encodeFrame(FrameType.request, await request.arrayBuffer(), head);
    signal?.throwIfAborted();
    const connection = network.connectToBackend("fetch");
    connection.onOpen = () => connection.send(frame);
    const response = await receiveResponse(connection, signal);
    return Object.defineProperty(response, "url", { value: url });
  };
}

function receiveResponse(connection: Connection, signal?: AbortSignal): Promise<Response> {
  // Created here, so that its stack names the caller of `fetch` if the engine does not catch it.
  const networkError = new TypeError("fetch failed");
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
    const createStream = (): ReadableStream<Uint8Array> =>
      new ReadableStream({
        start: (controller) => void (stream = controller),
        cancel: closeConnection,
      });
    signal?.addEventListener("abort", abortRequest);
    connection.onClose = (reason) => failRequest(Object.assign(networkError, { cause: reason }));
    connection.onMessage = (payload) => {
      const frame = decodeFrame(payload);
      if (frame.type === FrameType.response) {
        const [head, body] = splitHead(frame) as [ResponseHead, Buffer];
        const completeBody = body.length > 0 ? copyBytes(body) : null;
        resolve(new Response(head.isComplete ? completeBody : createStream(), head));
        if (head.isComplete) closeConnection();
        else if (completeBody) stream?.enqueue(completeBody);
      } else if (frame.type === FrameType.responseChunk) {
        stream?.enqueue(copyBytes(frame.body));
      } else {
        closeConnection();
        stream?.close();
      }
    };
  });
}

export function serveHttp(network: Network, handleRequest: RequestHandler): void {
  network.listeners.add((connection, frame) => {
    if (frame.type !== FrameType.request) return false;
    answerRequest(network, connection, frame, handleRequest).catch((error: unknown) =>
      network.runtime.reportUncaught("error", error),
    );
    return true;
  });
}

async function answerRequest(
  network: Network,
  connection: Connection,
  frame: Frame,
  handleRequest: RequestHandler,
): Promise<void> {
  const [head, body] = splitHead(frame) as [RequestHead, Buffer];
  const request = new Request(head.url, {
    ...head,
    body: body.length > 0 ? copyBytes(body) : null,
  });
  const disconnection = new AbortController();
  Object.defineProperty(request, "signal", { value: disconnection.signal });
  connection.onClose = () => disconnection.abort();
  const response = await handleRequest(request);
  if (!(response instanceof Response)) {
    throw new TypeError(`the handler of ${head.method} ${head.url} did not return a Response`);
  }
  await sendResponse(network, connection, response, disconnection.signal);
  connection.onClose = undefined;
}

/** Sends what the body yields in this handler as one frame with the head, and streams the rest. */
async function sendResponse(
  network: Network,
  connection: Connection,
  response: Response,
  disconnection: AbortSignal,
): Promise<void> {
  const { status, statusText } = response;
  const head: ResponseHead = {
    status,
    statusText,
    headers: [...response.headers],
    isComplete: false,
  };
  const firstChunks: Uint8Array[] = [];
  let isStreaming = false as boolean;
  network.runtime.queueTask(() => {
    isStreaming = true;
    connection.send(encodeFrame(FrameType.response, Buffer.concat(firstChunks), head));
  });
  const reader = (response.body as ReadableStream<Uint8Array> | null)?.getReader();
  if (disconnection.aborted) return reader?.cancel();
  disconnection.addEventListener("abort", () => void reader?.cancel());
  for (let chunk = await reader?.read(); chunk?.done === false; chunk = await reader?.read()) {
    if (isStreaming) connection.send(encodeFrame(FrameType.responseChunk, chunk.value));
    else firstChunks.push(chunk.value);
  }
  if (isStreaming) connection.send(encodeFrame(FrameType.responseEnd));
  else head.isComplete = true;
}
