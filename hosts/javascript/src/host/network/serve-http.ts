/** `node.serveHttp`: an HTTP server whose handler is a function from `Request` to `Response`. */

import type { RealmServices } from "../active-realm.js";
import { toBuffer } from "../bytes.js";
import type { Runtime } from "../runtime.js";
import { Body, isContent } from "../web/fetch/body.js";
import { HeaderTable } from "../web/fetch/headers.js";
import { createRequest, type Request } from "../web/fetch/request.js";
import { DEFAULT_OPTIONS } from "../web/fetch/request-state.js";
import { findResponseState, type ResponseState } from "../web/fetch/response.js";
import { HttpServerConnection } from "./http-server-connection.js";
import { ANY_PORT } from "./listeners.js";
import type { ServerExchange } from "./server-exchange.js";

type RequestHandler = (request: Request) => unknown;

export function serveHttp(
  { network, runtime }: RealmServices,
  handleRequest: RequestHandler,
): void {
  const startExchange = (exchange: ServerExchange): void => {
    answerRequest(runtime, exchange, handleRequest).catch((error: unknown) =>
      runtime.reportException(error),
    );
  };
  network.listeners.addListener(ANY_PORT, {
    acceptStream: (stream) => new HttpServerConnection(runtime, stream, startExchange),
    hasUpgradeHandler: () => false,
  });
}

async function answerRequest(
  runtime: Runtime,
  exchange: ServerExchange,
  handleRequest: RequestHandler,
) {
  const { url, method, head, content, disconnection } = exchange;
  const request = createRequest({
    url,
    method,
    options: DEFAULT_OPTIONS,
    abortSource: disconnection,
    headers: new HeaderTable("none").appendAll(head.headers),
    body: content && new Body(content),
  });
  const response = findResponseState(await handleRequest(request));
  if (!response)
    throw new TypeError(`the handler of ${method} ${url.href} did not return a Response`);
  const { body } = response;
  const result = body?.hasKnownLength ? body.readAll() : undefined;
  if (body && result === undefined)
    return sendStream(runtime, exchange, response, body.getStream());
  exchange.sendResponse(response, isContent(result) ? result : ((await result) ?? ""));
}

/** Sends what `body` yields in this handler together with the head, and streams the rest. */
async function sendStream(
  runtime: Runtime,
  exchange: ServerExchange,
  response: ResponseState,
  body: ReadableStream<Uint8Array>,
): Promise<void> {
  const reader = body.getReader();
  const { signal } = exchange.disconnection;
  if (signal.aborted) return reader.cancel();
  signal.addEventListener("abort", () => void reader.cancel());
  const firstChunks: Buffer[] = [];
  runtime.tasks.queueFinalTask(() => {
    if (exchange.hasSentHead) return;
    exchange.startStreamedResponse(response);
    exchange.sendChunk(Buffer.concat(firstChunks.splice(0)));
  });
  for (let chunk = await reader.read(); !chunk.done; chunk = await reader.read()) {
    const bytes = toBuffer(chunk.value);
    if (exchange.hasSentHead) exchange.sendChunk(bytes);
    else firstChunks.push(Buffer.from(bytes));
  }
  if (exchange.hasSentHead) exchange.endStreamedResponse();
  else exchange.sendResponse(response, Buffer.concat(firstChunks));
}
