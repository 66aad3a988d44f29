/**
 * The server's end of a persistent HTTP/1.1 connection. It stays open until its client closes it.
 * Pipelined requests are handled at once, and answered in their order.
 */

import { joinChunks } from "../bytes.js";
import { createNodeError } from "../node/system-error.js";
import type { Runtime } from "../runtime.js";
import { parseUrl } from "../web/fetch/urls.js";
import type { ByteStream } from "./byte-stream.js";
import {
  findFraming,
  type Framing,
  HttpParser,
  HttpSyntaxError,
  listHeaderTokens,
  listHeaderValues,
  type MessageHead,
} from "./http-parser.js";
import { IncomingBody } from "./incoming-body.js";
import { ServerExchange } from "./server-exchange.js";

const HTTPS_PORT = 443;
/** A proxy's limit is lower, but `serveHttp` promises none. */
const MAX_HEADER_BYTES = 1 << 30;
const REQUEST_LINE = /^([\w!#$%&'*+.^`|~-]+) (\S+) HTTP\/1\.([01])$/;
const CONTINUE_RESPONSE = Buffer.from("HTTP/1.1 100 Continue\r\n\r\n");
const BAD_REQUEST_RESPONSE = Buffer.from("HTTP/1.1 400 Bad Request\r\nConnection: close\r\n\r\n");

/** A body of known length is passed on only when it is complete, so that reading it cannot fail. */
type Upload = { exchange: ServerExchange; chunks: Buffer[] } | { body: IncomingBody };

export class HttpServerConnection {
  readonly #runtime: Runtime;
  readonly #stream: ByteStream;
  readonly #onRequest: (exchange: ServerExchange) => void;
  /** Those whose responses have not been written completely. */
  readonly #exchanges: ServerExchange[] = [];
  /** The request that is arriving. */
  #upload: Upload | undefined;
  #isClosed = false;

  constructor(runtime: Runtime, stream: ByteStream, onRequest: (exchange: ServerExchange) => void) {
    this.#runtime = runtime;
    this.#stream = stream;
    this.#onRequest = onRequest;
    const parser = new HttpParser(
      {
        onHead: (head) => this.#receiveHead(head),
        onBody: (chunk) => this.#receiveBody(chunk),
        onComplete: () => this.#completeRequest(),
      },
      MAX_HEADER_BYTES,
    );
    stream.listener = {
      onConnect: () => undefined,
      onDrain: () => undefined,
      onData: (chunk) => {
        try {
          parser.parseChunk(chunk);
        } catch (error) {
          if (!(error instanceof HttpSyntaxError)) throw error;
          if (!this.#exchanges[0]?.hasSentHead) stream.write(BAD_REQUEST_RESPONSE);
          this.#close();
        }
      },
      // As Node's server does, it takes the end of the client's data for a disconnection.
      onEnd: () => this.#close(),
      onError: () => this.#close(),
    };
  }

  #receiveHead(head: MessageHead): Framing {
    const [, method, target = "", minorVersion] = REQUEST_LINE.exec(head.startLine) ?? [];
    if (!method) throw new HttpSyntaxError(`invalid request line "${head.startLine}"`);
    const url = this.#resolveTarget(head, target);
    const framing = findFraming(head) ?? 0;
    const exchange = new ServerExchange(method, url, minorVersion === "1", head, this.#writeOutput);
    this.#exchanges.push(exchange);
    if (listHeaderTokens(head, "expect").includes("100-continue")) {
      exchange.output.push(CONTINUE_RESPONSE);
      this.#writeOutput();
    }
    if (framing !== "chunked") {
      this.#upload = { exchange, chunks: [] };
      return framing;
    }
    const body: IncomingBody = new IncomingBody({
      setPaused: (isPaused) => isArriving() && this.#stream.setPaused(isPaused),
      cancel: () => isArriving() && this.#close(),
    });
    const upload = (this.#upload = { body });
    const isArriving = () => this.#upload === upload;
    exchange.content = body;
    this.#startHandler(exchange);
    return framing;
  }

  #resolveTarget(head: MessageHead, target: string): URL {
    const scheme = this.#stream.local.port === HTTPS_PORT ? "https" : "http";
    const host = listHeaderValues(head, "host")[0] ?? "backend";
    try {
      return parseUrl(target.startsWith("/") ? `${scheme}://${host}${target}` : target, "node");
    } catch {
      throw new HttpSyntaxError(`invalid target "${target}" on the host "${host}"`);
    }
  }

  #receiveBody(chunk: Buffer): void {
    const upload = this.#upload;
    if (upload && "body" in upload) upload.body.write(chunk);
    else upload?.chunks.push(chunk);
  }

  #completeRequest(): void {
    const upload = this.#upload;
    this.#upload = undefined;
    if (!upload) return;
    if ("body" in upload) {
      this.#stream.setPaused(false);
      return upload.body.end();
    }
    if (upload.chunks.length > 0) upload.exchange.content = joinChunks(upload.chunks);
    this.#startHandler(upload.exchange);
  }

  #startHandler(exchange: ServerExchange): void {
    if (!this.#isClosed) this.#onRequest(exchange);
  }

  readonly #writeOutput = (): void => {
    for (let exchange = this.#exchanges[0]; exchange; exchange = this.#exchanges[0]) {
      for (const bytes of exchange.output.splice(0)) this.#stream.write(bytes);
      if (!exchange.isComplete) return;
      this.#exchanges.shift();
      if (!exchange.isPersistent) this.#close();
    }
  };

  #close(): void {
    if (this.#isClosed) return;
    const upload = this.#upload;
    this.#isClosed = true;
    this.#upload = undefined;
    this.#stream.close();
    if (upload && "body" in upload) upload.body.fail(createNodeError("ECONNRESET", "aborted"));
    for (const exchange of this.#exchanges.splice(0)) {
      this.#runtime.tasks.queueTask(() => exchange.isComplete || exchange.disconnection.abort());
    }
  }
}
