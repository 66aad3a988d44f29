/** The HTTP exchange that `fetch` and `WebSocket` share, on Node's own client. */

import { ClientRequest, type IncomingMessage } from "node:http";
import type { Readable } from "node:stream";

import type { RealmServices } from "../active-realm.js";
import { copyBytes } from "../bytes.js";
import { Socket } from "../node/socket.js";

export type HeaderList = [name: string, value: string][];

/** The bytes of a body that are received before the engine reads them. */
const MAX_BUFFERED_BYTES = 1 << 20;
/** Chromium's limit. */
const MAX_HEADER_BYTES = 256 << 10;

export function listHeaders({ rawHeaders }: IncomingMessage): HeaderList {
  const headers: HeaderList = [];
  for (let index = 0; index < rawHeaders.length; index += 2) {
    headers.push([rawHeaders[index] as string, rawHeaders[index + 1] as string]);
  }
  return headers;
}

/**
 * Starts a request on a connection of its own, as a proxy does towards its server. With
 * `usesCookies`, a browser sends and stores its cookies.
 */
export function startRequest(
  realm: RealmServices,
  url: URL,
  method: string,
  headers: Record<string, string>,
  usesCookies: boolean,
): ClientRequest {
  const jar = usesCookies ? realm.getCookieJar() : undefined;
  const cookie = jar?.formatHeader(url);
  const port = Number(url.port) || (/^(https|wss):/.test(url.protocol) ? 443 : 80);
  const request = new ClientRequest({
    method,
    path: url.pathname + url.search,
    headers: { host: url.host, ...(cookie && { cookie }), ...headers },
    setHost: false,
    maxHeaderSize: MAX_HEADER_BYTES,
    createConnection: () => new Socket().connect(port, url.hostname),
  });
  const storeCookies = (response: IncomingMessage): void =>
    jar?.storeCookies(realm, url, response.headers["set-cookie"] ?? []);
  request.on("response", storeCookies);
  // A listener of `upgrade` makes Node hand over the socket.
  return headers.upgrade ? request.on("upgrade", storeCookies) : request;
}

/**
 * Returns the bytes of `source`. An abort of `signal` fails the next read, even if the bytes have
 * arrived, and `convertError` makes the error of a broken source.
 */
export function createBodyStream(
  source: Readable,
  signal?: AbortSignal,
  convertError = (cause: Error): unknown => cause,
): ReadableStream<Uint8Array> {
  const chunks: Buffer[] = [];
  let bufferedBytes = 0;
  let failure: Error | undefined;
  let waitingController: ReadableStreamDefaultController<Uint8Array> | undefined;
  function answerRead(): void {
    const controller = waitingController;
    if (!controller || (chunks.length === 0 && !source.readableEnded && !failure)) return;
    waitingController = undefined;
    if (signal?.aborted) return controller.error(signal.reason);
    if (chunks.length === 0)
      return failure ? controller.error(convertError(failure)) : controller.close();
    bufferedBytes = 0;
    controller.enqueue(copyBytes(Buffer.concat(chunks.splice(0))));
    source.resume();
  }
  source.on("data", (chunk: Buffer) => {
    chunks.push(chunk);
    bufferedBytes += chunk.length;
    if (bufferedBytes > MAX_BUFFERED_BYTES) source.pause();
    answerRead();
  });
  source.once("end", answerRead).on("error", (error) => {
    failure = error;
    answerRead();
  });
  const pull = (controller: ReadableStreamDefaultController<Uint8Array>): void => {
    waitingController = controller;
    answerRead();
  };
  const cancel = (): void => {
    waitingController = undefined;
    source.destroy();
  };
  return new ReadableStream({ pull, cancel }, { highWaterMark: 0 });
}
