/** The server side of `fetch`. */

import type { Connection } from "../../node.js";
import { copyBytes } from "../bytes.js";
import type { RequestHead, ResponseHead } from "./fetch.js";
import { encodeFrame, type Frame, FrameType, splitHead } from "./frame.js";
import type { Network } from "./network.js";

type RequestHandler = (request: Request) => Response | Promise<Response>;

export function serveHttp(network: Network, handleRequest: RequestHandler): void {
  network.listeners.add((connection, frame) => {
    if (frame.type !== FrameType.request) return false;
    answerRequest(network, connection, frame, handleRequest).catch((error: unknown) =>
      network.runtime.reportException(error),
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
  const sent = head.method === "HEAD" ? new Response(null, response) : response;
  await sendResponse(network, connection, sent, disconnection.signal);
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
  network.runtime.tasks.queueFinalTask(() => {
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
