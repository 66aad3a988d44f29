/** `node.serveHttp`: an HTTP server whose handler is a function from `Request` to `Response`. */

import type { IncomingMessage, ServerResponse } from "node:http";

import type { RealmServices } from "../active-realm.js";
import { HttpServer } from "../node/http.js";
import type { Runtime } from "../runtime.js";
import type { HeaderList } from "./http-parser.js";
import { IncomingBody } from "./incoming-body.js";
import { ANY_PORT } from "./listeners.js";

type RequestHandler = (request: Request) => Response | Promise<Response>;

const HTTPS_PORT = 443;
/** The server decides how it frames a response, whatever a handler has copied from another one. */
const FRAMING_HEADERS = /^(connection|content-length|keep-alive|transfer-encoding)$/;
/** A proxy's limit is lower, but `serveHttp` promises none. */
const MAX_HEADER_BYTES = 1 << 30;

export function serveHttp(
  { network, runtime }: RealmServices,
  handleRequest: RequestHandler,
): void {
  function answerRequest(incoming: IncomingMessage, outgoing: ServerResponse): void {
    const disconnection = new AbortController();
    outgoing.once("close", () => outgoing.writableEnded || disconnection.abort());
    const respond = async (body: RequestInit["body"]): Promise<void> => {
      const request = createRequest(incoming, body, disconnection.signal);
      const response = await handleRequest(request);
      if (!(response instanceof Response)) {
        const target = `${request.method} ${request.url}`;
        throw new TypeError(`the handler of ${target} did not return a Response`);
      }
      await sendResponse(runtime, outgoing, response, disconnection.signal);
    };
    readBody(incoming, (body) => {
      respond(body).catch((error: unknown) => runtime.reportException(error));
    });
  }
  // An idle connection stays open until its client closes it.
  const options = { maxHeaderSize: MAX_HEADER_BYTES, keepAliveTimeout: 0 };
  const server = new HttpServer(options, answerRequest);
  network.listeners.addListener(ANY_PORT, server);
}

function listHeaders({ rawHeaders }: IncomingMessage): HeaderList {
  const headers: HeaderList = [];
  for (let index = 0; index < rawHeaders.length; index += 2) {
    headers.push([rawHeaders[index] as string, rawHeaders[index + 1] as string]);
  }
  return headers;
}

function createBodyStream(incoming: IncomingMessage): ReadableStream<Uint8Array> {
  const body = new IncomingBody({
    setPaused: (isPaused) => (isPaused ? incoming.pause() : incoming.resume()),
    cancel: () => void incoming.destroy(),
  });
  incoming.on("data", (chunk: Buffer) => body.write(chunk));
  incoming.on("end", () => body.end()).on("error", (error) => body.fail(error));
  return body.createStream();
}

/** A body of known length is passed on only when it is complete, so that reading it cannot fail. */
function readBody(incoming: IncomingMessage, onBody: (body: RequestInit["body"]) => void): void {
  if (incoming.headers["transfer-encoding"]) return onBody(createBodyStream(incoming));
  const chunks: Buffer[] = [];
  incoming.on("data", (chunk: Buffer) => chunks.push(chunk));
  incoming.once("end", () => onBody(chunks.length > 0 ? Buffer.concat(chunks) : null));
}

function createRequest(incoming: IncomingMessage, body: RequestInit["body"], signal: AbortSignal) {
  const scheme = incoming.socket.localPort === HTTPS_PORT ? "https" : "http";
  const url = `${scheme}://${incoming.headers.host ?? "backend"}${incoming.url ?? ""}`;
  const { method } = incoming;
  const request = new Request(url, {
    method,
    headers: listHeaders(incoming),
    body,
    duplex: "half",
  });
  return Object.defineProperty(request, "signal", { value: signal });
}

/** Sends what the body yields in this handler together with the head, and streams the rest. */
async function sendResponse(
  runtime: Runtime,
  outgoing: ServerResponse,
  response: Response,
  disconnection: AbortSignal,
): Promise<void> {
  const reader = (response.body as ReadableStream<Uint8Array> | null)?.getReader();
  if (disconnection.aborted) return reader?.cancel();
  disconnection.addEventListener("abort", () => void reader?.cancel());
  outgoing.statusCode = response.status;
  outgoing.statusMessage = response.statusText;
  for (const [name, value] of response.headers) {
    if (!FRAMING_HEADERS.test(name)) outgoing.appendHeader(name, value);
  }
  const firstChunks: Uint8Array[] = [];
  runtime.tasks.queueFinalTask(() => {
    if (outgoing.writableEnded) return;
    outgoing.flushHeaders();
    outgoing.write(Buffer.concat(firstChunks.splice(0)));
  });
  for (let chunk = await reader?.read(); chunk?.done === false; chunk = await reader?.read()) {
    const bytes = Buffer.from(chunk.value);
    if (outgoing.headersSent) outgoing.write(bytes);
    else firstChunks.push(bytes);
  }
  outgoing.end(Buffer.concat(firstChunks));
}
