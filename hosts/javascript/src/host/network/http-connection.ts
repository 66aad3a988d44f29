/** The client's end of a persistent HTTP/1.1 connection, which carries one exchange at a time. */

import { toBuffer } from "../bytes.js";
import { createNodeError, createSystemError } from "../node/system-error.js";
import { type Content, isContent } from "../web/fetch/body.js";
import type { HeaderList } from "../web/fetch/headers.js";
import type { ByteStream } from "./byte-stream.js";
import { encodeChunk, encodeMessage, LAST_CHUNK } from "./http-encoding.js";
import {
  findFraming,
  type Framing,
  HttpParser,
  HttpSyntaxError,
  listHeaderTokens,
  type MessageHead,
} from "./http-parser.js";
import type { BodySink, BodySource } from "./incoming-body.js";

export interface HttpRequest {
  url: URL;
  method: string;
  headers: HeaderList;
  body: Content | ReadableStream<Uint8Array> | undefined;
}

export interface ResponseHead extends MessageHead {
  status: number;
  statusText: string;
}

export interface ResponseListener {
  onResponse(head: ResponseHead): BodySink;
  /** The exchange has failed before the head of its response. */
  onError(error: NodeJS.ErrnoException): void;
}

interface Exchange {
  readonly request: HttpRequest;
  readonly listener: ResponseListener;
  sink?: BodySink;
  isSent?: boolean;
  isPersistent?: boolean;
}

/** Chromium's limit. */
export const MAX_HEADER_BYTES = 256 << 10;
/** The code that Node's `fetch` gives to an end of the data within an exchange. */
export const CLOSED_ERROR_CODE = "UND_ERR_SOCKET";

function formatHead({ url, method, headers, body }: HttpRequest): string {
  let text = `${method} ${url.pathname}${url.search} HTTP/1.1\r\nhost: ${url.host}\r\n`;
  for (const [name, value] of headers) text += `${name}: ${value}\r\n`;
  if (isContent(body)) text += `content-length: ${Buffer.byteLength(body)}\r\n`;
  else if (body) text += "transfer-encoding: chunked\r\n";
  else if (/^(POST|PUT|PATCH)$/.test(method)) text += "content-length: 0\r\n";
  return `${text}connection: keep-alive\r\n\r\n`;
}

export class HttpConnection {
  isClosed = false;
  readonly #stream: ByteStream;
  readonly #onIdle: () => void;
  readonly #onClose: () => void;
  #exchange: Exchange | undefined;
  #isConnected = false;
  #onDrain: (() => void) | undefined;

  /** `stream` is connecting. `onIdle` is called whenever another request may follow. */
  constructor(stream: ByteStream, onIdle: () => void, onClose: () => void) {
    this.#onClose = onClose;
    this.#stream = stream;
    this.#onIdle = onIdle;
    const parser = new HttpParser(
      {
        onHead: (head) => this.#receiveHead(head),
        onBody: (chunk) => this.#exchange?.sink?.write(chunk),
        onComplete: () => this.#completeExchange(),
      },
      MAX_HEADER_BYTES,
    );
    stream.listener = {
      onConnect: () => {
        this.#isConnected = true;
        if (this.#exchange) this.#writeRequest(this.#exchange);
      },
      onData: (chunk) => {
        try {
          if (this.#exchange) parser.parseChunk(chunk);
          else this.close();
        } catch (error) {
          if (!(error instanceof HttpSyntaxError)) throw error;
          this.#fail(error);
        }
      },
      onEnd: () => {
        parser.parseEnd();
        this.#fail(createNodeError(CLOSED_ERROR_CODE, "other side closed"));
      },
      onDrain: () => this.#onDrain?.(),
      onError: (errno) => {
        const call = this.#isConnected ? "read" : "connect";
        this.#fail(createSystemError(errno, call, (code) => `${call} ${code}`));
      },
    };
  }

  /** The result controls this exchange, and has no effect once that has ended. */
  sendRequest(request: HttpRequest, listener: ResponseListener): BodySource {
    const exchange = (this.#exchange = { request, listener });
    if (this.#isConnected) this.#writeRequest(exchange);
    return {
      setPaused: (isPaused) => {
        if (this.#exchange === exchange) this.#stream.setPaused(isPaused);
      },
      cancel: () => {
        if (this.#exchange === exchange) this.close();
      },
    };
  }

  close(): void {
    const wasOpen = !this.isClosed;
    if (wasOpen) this.#stream.close();
    this.isClosed = true;
    this.#exchange = undefined;
    this.#onDrain?.();
    if (wasOpen) this.#onClose();
  }

  #writeRequest(exchange: Exchange): void {
    const { body = "" } = exchange.request;
    const head = formatHead(exchange.request);
    if (isContent(body)) {
      this.#stream.write(encodeMessage(head, body));
      exchange.isSent = true;
    } else {
      this.#stream.write(encodeMessage(head, ""));
      this.#uploadStream(exchange, body).catch((error: unknown) => this.#fail(error as Error));
    }
  }

  async #uploadStream(exchange: Exchange, body: ReadableStream<Uint8Array>): Promise<void> {
    for await (const chunk of body) {
      if (this.isClosed) return;
      const bytes = toBuffer(chunk);
      if (bytes.length === 0 || this.#stream.write(encodeChunk(bytes))) continue;
      await new Promise<void>((resolve) => (this.#onDrain = resolve));
    }
    if (!this.isClosed) this.#stream.write(LAST_CHUNK);
    exchange.isSent = true;
  }

  #receiveHead(head: MessageHead): Framing {
    const exchange = this.#exchange;
    const match = /^HTTP\/1\.([01]) ([1-9]\d\d)(?: (.*))?$/.exec(head.startLine);
    if (!exchange || !match)
      throw new HttpSyntaxError(`unexpected status line "${head.startLine}"`);
    const [, minorVersion, code, statusText = ""] = match;
    const status = Number(code);
    if (status < 200) return "interim";
    const isEmpty = exchange.request.method === "HEAD" || status === 204 || status === 304;
    const framing = isEmpty ? 0 : (findFraming(head) ?? "until_close");
    const options = listHeaderTokens(head, "connection");
    exchange.isPersistent =
      framing !== "until_close" &&
      (minorVersion === "1" ? !options.includes("close") : options.includes("keep-alive"));
    exchange.sink = exchange.listener.onResponse({
      startLine: head.startLine,
      headers: head.headers,
      status,
      statusText,
    });
    return framing;
  }

  #completeExchange(): void {
    const exchange = this.#exchange;
    this.#exchange = undefined;
    if (exchange?.isSent && exchange.isPersistent) {
      this.#stream.setPaused(false);
      this.#onIdle();
    } else {
      this.close();
    }
    exchange?.sink?.end();
  }

  #fail(error: Error): void {
    const exchange = this.#exchange;
    this.close();
    if (exchange?.sink) exchange.sink.fail(error);
    else exchange?.listener.onError(error);
  }
}
