/** The client side of the WebSocket protocol, on a connection of its own. */

import { hash } from "node:crypto";

import Receiver from "../../../node_modules/ws/lib/receiver.js";
import type { RealmServices } from "../active-realm.js";
import type { Timeout } from "../timers.js";
import type { HeaderTable } from "../web/fetch/headers.js";
import { hasBlockedPort } from "./blocked-ports.js";
import type { ByteStream } from "./byte-stream.js";
import { MAX_HEADER_BYTES } from "./http-connection.js";
import { encodeMessage } from "./http-encoding.js";
import {
  type Framing,
  HttpParser,
  HttpSyntaxError,
  listHeaderTokens,
  listHeaderValues,
  type MessageHead,
} from "./http-parser.js";
import { getPort } from "./network.js";
import { FrameWriter, OPCODES } from "./websocket-writer.js";

export interface TransportListener {
  onOpen(protocol: string): void;
  onMessage(data: Buffer, isBinary: boolean): void;
  /** A message of this size has left the buffers. */
  onWritten(byteCount: number): void;
  /** The server has started the closing handshake. */
  onClosing(): void;
  /** `status` is that of the server's close frame, if one has arrived. */
  onClose(status: { code: number; reason: string } | undefined, hasFailed: boolean): void;
}

/** RFC 6455 appends it to the key of a handshake. */
const HANDSHAKE_GUID = "258EAFA5-E914-47DA-95CA-C5AB0DC85B11";
export const NO_STATUS_CODE = 1005;
/** Chromium's timeouts. */
const HANDSHAKE_TIMEOUT_MILLIS = 240_000;
const CLOSE_TIMEOUT_MILLIS = 20_000;

/** A browser sends its cookies. `extraHeaders` come from the engine, and replace the others. */
function formatHandshake(
  realm: RealmServices,
  url: URL,
  key: string,
  protocols: string[],
  extraHeaders: HeaderTable | undefined,
) {
  const cookie = realm.getCookieJar()?.formatHeader(url);
  const headers = new Map([["host", url.host]]);
  if (cookie) headers.set("cookie", cookie);
  headers.set("connection", "Upgrade").set("upgrade", "websocket");
  headers.set("sec-websocket-version", "13").set("sec-websocket-key", key);
  if (protocols.length > 0) headers.set("sec-websocket-protocol", protocols.join(", "));
  if (realm.isBrowser) headers.set("origin", url.origin.replace(/^ws/, "http"));
  for (const [name, value] of extraHeaders?.values ?? []) headers.set(name, value);
  let text = `GET ${url.pathname}${url.search} HTTP/1.1\r\n`;
  for (const [name, value] of headers) text += `${name}: ${value}\r\n`;
  return `${text}\r\n`;
}

/** Returns the subprotocol, which may be empty, or `undefined` if the handshake is invalid. */
function findAcceptedProtocol(head: MessageHead, key: string, protocols: string[]) {
  const isAccepted =
    head.startLine.startsWith("HTTP/1.1 101") &&
    listHeaderTokens(head, "connection").includes("upgrade") &&
    listHeaderTokens(head, "upgrade").join() === "websocket" &&
    listHeaderValues(head, "sec-websocket-accept").join() ===
      hash("sha1", key + HANDSHAKE_GUID, "base64");
  if (!isAccepted) return undefined;
  const protocol = listHeaderValues(head, "sec-websocket-protocol").join();
  return (protocols.length > 0 ? protocols : [""]).find((offered) => offered === protocol);
}

export class WebSocketTransport {
  readonly writer: FrameWriter;
  readonly #realm: RealmServices;
  readonly #listener: TransportListener;
  readonly #stream: ByteStream;
  /** It exists from the end of the opening handshake. */
  #receiver: Receiver | undefined;
  #timer: Timeout;
  #hasSentClose = false;
  #isClosed = false;
  #receivedStatus: { code: number; reason: string } | undefined;

  constructor(
    realm: RealmServices,
    url: URL,
    protocols: string[],
    extraHeaders: HeaderTable | undefined,
    listener: TransportListener,
  ) {
    this.#realm = realm;
    this.#listener = listener;
    const key = realm.runtime.random.fillBytes(Buffer.alloc(16)).toString("base64");
    this.#timer = this.#startTimer("WebSocket handshake timeout", HANDSHAKE_TIMEOUT_MILLIS);
    const stream = (this.#stream = realm.network.connect(url.hostname, getPort(url)));
    this.writer = new FrameWriter(stream, (byteCount) => listener.onWritten(byteCount));
    const onHead = (head: MessageHead): Framing => {
      if (/^HTTP\/1\.1 10[023]/.test(head.startLine)) return "interim";
      realm.getCookieJar()?.storeCookies(realm, url, listHeaderValues(head, "set-cookie"));
      this.#completeHandshake(findAcceptedProtocol(head, key, protocols));
      return "until_close";
    };
    const parser = new HttpParser(
      { onHead, onBody: (chunk) => this.#receiveFrames(chunk), onComplete: () => undefined },
      MAX_HEADER_BYTES,
    );
    stream.listener = {
      onConnect: () => {
        stream.write(encodeMessage(formatHandshake(realm, url, key, protocols, extraHeaders), ""));
      },
      onData: (chunk) => {
        try {
          parser.parseChunk(chunk);
        } catch (error) {
          if (!(error instanceof HttpSyntaxError)) throw error;
          this.abort();
        }
      },
      onDrain: () => this.writer.handleDrain(),
      onEnd: () => this.#closeStream(!this.#receiver),
      onError: () => this.#closeStream(!this.#receivedStatus),
    };
    if (hasBlockedPort(url)) this.abort();
  }

  /** Starts or answers the closing handshake. The server then closes the connection. */
  close(code: number, reason: string): void {
    if (this.#hasSentClose || this.#isClosed) return;
    this.#hasSentClose = true;
    const payload = Buffer.concat([Uint8Array.of(code >> 8, code), Buffer.from(reason)]);
    this.writer.writeControlFrame(
      OPCODES.close,
      code === NO_STATUS_CODE ? Buffer.alloc(0) : payload,
    );
    this.#timer = this.#startTimer("WebSocket close timeout", CLOSE_TIMEOUT_MILLIS);
  }

  abort(): void {
    this.#closeStream(true);
  }

  #startTimer(name: string, millis: number): Timeout {
    return this.#realm.timers.startNamedTimer(name, () => this.abort(), millis);
  }

  #completeHandshake(protocol: string | undefined): void {
    if (protocol === undefined) return this.abort();
    this.#timer.close();
    this.#receiver = new Receiver({ allowSynchronousEvents: true, isServer: false })
      .on("message", (data: Buffer, isBinary: boolean) => this.#listener.onMessage(data, isBinary))
      .on(
        "ping",
        (data: Buffer) => this.#hasSentClose || this.writer.writeControlFrame(OPCODES.pong, data),
      )
      .on("conclude", (code: number, reason: Buffer) => {
        this.#receivedStatus = { code, reason: reason.toString() };
        this.#listener.onClosing();
        this.close(code, this.#receivedStatus.reason);
      });
    this.#listener.onOpen(protocol);
  }

  /** Without compression the decoder is synchronous, so the buffering of its `write` is not needed. */
  #receiveFrames(chunk: Buffer): void {
    if (!this.#isClosed && !this.#receivedStatus)
      this.#receiver?._write(chunk, "binary", this.#checkDecoding);
  }

  readonly #checkDecoding = (error?: Error | null): void => {
    if (error) this.abort();
  };

  #closeStream(hasFailed: boolean): void {
    if (this.#isClosed) return;
    this.#isClosed = true;
    this.#stream.close();
    this.#timer.close();
    this.#listener.onClose(this.#receivedStatus, hasFailed);
  }
}
