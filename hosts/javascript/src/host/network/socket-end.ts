/** The WebSocket protocol at one end of a connection. The browser's API and that of `ws` wrap it. */

import { isUtf8 } from "node:buffer";

import type { Connection } from "../../node.js";
import { toBuffer } from "../bytes.js";
import { decodeFrame, encodeFrame, type Frame, FrameType, splitHead } from "./frame.js";
import type { Network } from "./network.js";

export const READY_STATES = { CONNECTING: 0, OPEN: 1, CLOSING: 2, CLOSED: 3 } as const;
const { CONNECTING, OPEN, CLOSING, CLOSED } = READY_STATES;
export const NO_STATUS_CODE = 1005;
export const MAX_REASON_BYTES = 123;
const ABNORMAL_CLOSURE = { code: 1006, reason: "" };
const INVALID_TEXT_CODE = 1007;
const TOO_LARGE_CODE = 1009;

export interface UpgradeRequest {
  url: string;
  protocols: string[];
  headers: Record<string, string>;
}

export interface CloseStatus {
  code: number;
  reason: string;
}

export interface SocketObserver {
  onOpen(): void;
  onMessage(body: Buffer, isBinary: boolean): void;
  onPing(body: Buffer): void;
  onPong?(body: Buffer): void;
  onError(error: Error): void;
  onClose(status: CloseStatus, wasClean: boolean): void;
}

/** Returns `address` as a `ws:` or `wss:` URL, or undefined if no WebSocket accepts it. */
export function parseSocketUrl(address: unknown, base?: string): URL | undefined {
  if (!URL.canParse(String(address), base)) return undefined;
  const url = new URL(String(address), base);
  url.protocol = url.protocol.replace(/^http/, "ws");
  return /^wss?:$/.test(url.protocol) && url.hash === "" ? url : undefined;
}

export class SocketEnd {
  readyState: number = CONNECTING;
  protocol = "";
  /** A larger message closes the socket. 0 is no limit. */
  maxPayloadBytes = 0;
  readonly #network: Network;
  readonly #connection: Connection;
  readonly #observer: SocketObserver;
  #upgrade: (UpgradeRequest & { href: string }) | undefined;
  #sentStatus: CloseStatus | undefined;
  #hasProtocolError = false;
  /** The frames that wait for the content of a `Blob`, which is the first of them. */
  readonly #queuedFrames: { frame?: Buffer }[] = [];

  constructor(network: Network, connection: Connection, observer: SocketObserver) {
    this.#network = network;
    this.#connection = connection;
    this.#observer = observer;
    connection.onMessage = (payload) => this.#receiveFrame(decodeFrame(payload));
    connection.onClose = (reason) => {
      if (this.readyState !== CONNECTING) {
        return this.#finishClose(reason === "closed_by_peer" ? this.#sentStatus : undefined);
      }
      const error = new Error(`connect ECONNREFUSED ${this.#upgrade?.href ?? ""}`);
      this.#failHandshake(Object.assign(error, { code: "ECONNREFUSED" }));
    };
  }

  /** Starts the opening handshake of a client. */
  requestUpgrade(url: URL, protocols: string[], headers: Record<string, string>): void {
    // Some servers identify a connection by this header.
    const key = this.#network.runtime.random.fillBytes(Buffer.alloc(16));
    const request: UpgradeRequest = {
      url: url.pathname + url.search,
      protocols,
      headers: { host: url.host, "sec-websocket-key": key.toString("base64"), ...headers },
    };
    this.#upgrade = { ...request, href: url.href };
    this.#connection.onOpen = () =>
      this.#connection.send(encodeFrame(FrameType.upgrade, "", request));
  }

  /** Ends the opening handshake of a server. */
  acceptUpgrade(protocol: string): void {
    this.protocol = protocol;
    this.readyState = OPEN;
    this.#connection.send(encodeFrame(FrameType.upgradeAccepted, protocol));
  }

  /** Does nothing unless the socket is open. Frames leave in the order of the calls. */
  sendFrame(type: FrameType, body: unknown, head?: object): void {
    if (this.readyState !== OPEN) return;
    if (!(body instanceof Blob)) {
      this.#queuedFrames.push({ frame: encodeFrame(type, body, head) });
      return this.#flushFrames();
    }
    const entry: { frame?: Buffer } = {};
    this.#queuedFrames.push(entry);
    void body.arrayBuffer().then((content) => {
      entry.frame = encodeFrame(type, content);
      this.#flushFrames();
    });
  }

  /** The socket closes when the peer has answered, or after the transport timeout. */
  close(status: CloseStatus): void {
    if (this.readyState === CONNECTING) this.terminate();
    if (this.readyState !== OPEN) return;
    this.#sentStatus = status;
    this.sendFrame(FrameType.close, "", status);
    this.readyState = CLOSING;
  }

  /** Closes the connection without a handshake. `message` is the error of a socket that is not open yet. */
  terminate(message = "WebSocket was closed before the connection was established"): void {
    if (this.readyState === CLOSED) return;
    const error = this.readyState === CONNECTING ? new Error(message) : undefined;
    this.readyState = CLOSING;
    this.#connection.close();
    this.#network.runtime.tasks.queueTask(() => this.#finishClose(undefined, error));
  }

  #flushFrames(): void {
    for (let frame; (frame = this.#queuedFrames[0]?.frame); this.#queuedFrames.shift()) {
      this.#connection.send(frame);
    }
  }

  #receiveFrame(frame: Frame): void {
    if (this.#hasProtocolError) return;
    switch (frame.type) {
      case FrameType.upgradeAccepted:
        return this.#finishHandshake(frame.body.toString());
      case FrameType.upgradeRefused:
        return this.#failHandshake(
          new Error(`Unexpected server response: ${frame.body.toString()}`),
        );
      case FrameType.text:
      case FrameType.binary:
        return this.#receiveMessage(frame.body, frame.type === FrameType.binary);
      case FrameType.ping:
        return this.#observer.onPing(frame.body);
      case FrameType.pong:
        return this.#observer.onPong?.(frame.body);
      case FrameType.close:
        this.#connection.close();
        return this.#finishClose(splitHead(frame)[0] as CloseStatus);
    }
  }

  #finishHandshake(protocol: string): void {
    const offered = this.#upgrade?.protocols ?? [];
    if (protocol === "" ? offered.length > 0 : !offered.includes(protocol)) {
      const message = `Server sent ${protocol === "" ? "no" : "an invalid"} subprotocol`;
      return this.#failHandshake(new Error(message));
    }
    this.protocol = protocol;
    this.readyState = OPEN;
    this.#observer.onOpen();
  }

  #failHandshake(error: Error): void {
    this.#connection.close();
    this.#finishClose(undefined, error);
  }

  #receiveMessage(body: Buffer, isBinary: boolean): void {
    if (this.maxPayloadBytes > 0 && body.length > this.maxPayloadBytes) {
      const error = new RangeError("Max payload size exceeded");
      this.#failProtocol(TOO_LARGE_CODE, error, "WS_ERR_UNSUPPORTED_MESSAGE_LENGTH");
    } else if (!isBinary && !isUtf8(body)) {
      const error = new Error("Invalid WebSocket frame: invalid UTF-8 sequence");
      this.#failProtocol(INVALID_TEXT_CODE, error, "WS_ERR_INVALID_UTF8");
    } else {
      this.#observer.onMessage(body, isBinary);
    }
  }

  /** Tells the peer `closeCode` and reads no more frames, so this end sees an abnormal closure. */
  #failProtocol(closeCode: number, error: Error, errorCode: string): void {
    this.close({ code: closeCode, reason: "" });
    this.#sentStatus = undefined;
    this.#hasProtocolError = true;
    this.#observer.onError(Object.assign(error, { code: errorCode }));
  }

  /** `status` is undefined if there was no closing handshake. */
  #finishClose(status: CloseStatus | undefined, error?: Error): void {
    if (this.readyState === CLOSED) return;
    this.readyState = CLOSED;
    if (error) this.#observer.onError(error);
    this.#observer.onClose(status ?? ABNORMAL_CLOSURE, status !== undefined);
  }
}

export function getPayloadBytes(payload: unknown): number {
  if (payload instanceof Blob) return payload.size;
  return typeof payload === "string" ? Buffer.byteLength(payload) : toBuffer(payload).length;
}
