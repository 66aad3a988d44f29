/** The client side of the WebSocket protocol, on the frame encoder and decoder of `ws`. */

import { createHash } from "node:crypto";
import type { ClientRequest, IncomingMessage } from "node:http";
import type { Duplex } from "node:stream";

import Receiver from "../../../node_modules/ws/lib/receiver.js";
import Sender from "../../../node_modules/ws/lib/sender.js";
import type { RealmServices } from "../active-realm.js";
import type { Timeout } from "../timers.js";
import { startUpgradeRequest } from "./upgrade-request.js";

export interface TransportListener {
  onOpen(protocol: string): void;
  onMessage(data: Buffer, isBinary: boolean): void;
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

export class WebSocketTransport {
  readonly #realm: RealmServices;
  readonly #listener: TransportListener;
  readonly #request: ClientRequest;
  #socket: Duplex | undefined;
  #sender: Sender | undefined;
  #timer: Timeout;
  #hasSentClose = false;
  #hasFailed = false;
  #receivedStatus: { code: number; reason: string } | undefined;

  constructor(
    realm: RealmServices,
    url: URL,
    protocols: string[],
    extraHeaders: Record<string, string>,
    listener: TransportListener,
  ) {
    this.#realm = realm;
    this.#listener = listener;
    const key = realm.runtime.random.fillBytes(Buffer.alloc(16)).toString("base64");
    const headers = {
      connection: "Upgrade",
      upgrade: "websocket",
      "sec-websocket-version": "13",
      "sec-websocket-key": key,
      ...(protocols.length > 0 && { "sec-websocket-protocol": protocols.join(", ") }),
      ...(realm.isBrowser && { origin: url.origin.replace(/^ws/, "http") }),
      ...extraHeaders,
    };
    this.#timer = this.#startTimer("WebSocket handshake timeout", HANDSHAKE_TIMEOUT_MILLIS);
    this.#request = startUpgradeRequest(realm, url, headers)
      .on("error", () => (this.#hasFailed = true))
      .on("response", () => this.abort())
      .on("close", () => this.#socket ?? this.#reportClose())
      .on("upgrade", (response, socket, head) => {
        this.#attachSocket(socket);
        const protocol = findAcceptedProtocol(response, key, protocols);
        if (protocol === undefined) return this.abort();
        this.#timer.close();
        listener.onOpen(protocol);
        if (head.length > 0) socket.unshift(head);
      })
      .end();
  }

  /** `data` is a string, a `Buffer` or a `Blob`. */
  send(data: unknown, onWritten: () => void): void {
    this.#sender?.send(
      data,
      { binary: typeof data !== "string", mask: true, fin: true },
      onWritten,
    );
  }

  /** Starts or answers the closing handshake. The server then closes the connection. */
  close(code: number, reason: Buffer | string): void {
    if (this.#hasSentClose) return;
    this.#hasSentClose = true;
    this.#sender?.close(code === NO_STATUS_CODE ? undefined : code, reason, true);
    this.#timer = this.#startTimer("WebSocket close timeout", CLOSE_TIMEOUT_MILLIS);
  }

  abort(): void {
    this.#hasFailed = true;
    (this.#socket ?? this.#request).destroy();
  }

  #startTimer(name: string, millis: number): Timeout {
    return this.#realm.timers.startNamedTimer(name, () => this.abort(), millis);
  }

  #attachSocket(socket: Duplex): void {
    this.#socket = socket;
    // A mask of zeros is valid, and keeps the payload legible in a trace.
    const sender = new Sender(socket, {}, (mask) => mask.fill(0));
    this.#sender = sender;
    const receiver = new Receiver({ allowSynchronousEvents: true, isServer: false })
      .on("message", (data: Buffer, isBinary: boolean) => this.#listener.onMessage(data, isBinary))
      .on("ping", (data: Buffer) => this.#hasSentClose || sender.pong(data, true))
      .on("error", () => this.abort())
      .on("conclude", (code: number, reason: Buffer) => {
        this.#receivedStatus = { code, reason: reason.toString() };
        this.#listener.onClosing();
        this.close(code, reason);
      });
    socket.on("data", (chunk: Buffer) => this.#receivedStatus ?? receiver.write(chunk));
    socket.on("error", () => (this.#hasFailed ||= !this.#receivedStatus));
    socket.on("close", () => this.#reportClose());
  }

  #reportClose(): void {
    this.#timer.close();
    this.#listener.onClose(this.#receivedStatus, this.#hasFailed);
  }
}

/** Returns the subprotocol, which may be empty, or `undefined` if the handshake is invalid. */
function findAcceptedProtocol({ headers }: IncomingMessage, key: string, protocols: string[]) {
  const expected = createHash("sha1").update(`${key}${HANDSHAKE_GUID}`).digest("base64");
  if (headers["sec-websocket-accept"] !== expected) return undefined;
  const protocol = headers["sec-websocket-protocol"] ?? "";
  return (protocols.length > 0 ? protocols : [""]).find((offered) => offered === protocol);
}
