/** One end of a WebSocket, with the browser's interface and that of the `ws` package. */

import { EventEmitter } from "node:events";
import { inspect } from "node:util";

import type { Connection } from "../../node.js";
import { copyBytes } from "../bytes.js";
import { getActiveRuntime } from "../runtime.js";
import { decodeFrame, encodeFrame, type Frame, FrameType, splitHead } from "./frame.js";
import type { Network } from "./network.js";

const READY_STATES = { CONNECTING: 0, OPEN: 1, CLOSING: 2, CLOSED: 3 } as const;
const { CONNECTING, OPEN, CLOSING, CLOSED } = READY_STATES;
const NO_STATUS_CODE = 1005;
const ABNORMAL_CLOSURE_CODE = 1006;

export interface UpgradeRequest {
  url: string;
  protocols: string[];
  headers: Record<string, string>;
}

interface CloseStatus {
  code: number;
  reason: string;
}

type EventType = "open" | "message" | "error" | "close";
type DomListener = ((event: object) => void) | { handleEvent(event: object): void };

export class WebSocketEnd extends EventEmitter {
  readyState: number = CONNECTING;
  protocol = "";
  readonly extensions = "";
  readonly bufferedAmount = 0;
  binaryType: "blob" | "arraybuffer" | "nodebuffer";
  onopen: DomListener | null = null;
  onmessage: DomListener | null = null;
  onerror: DomListener | null = null;
  onclose: DomListener | null = null;
  readonly #connection: Connection;
  readonly #flavor: "browser" | "ws";
  readonly #domListeners = new Map<string, Map<DomListener, { once?: boolean }>>();
  #sentStatus: CloseStatus | undefined;

  constructor(
    connection: Connection,
    flavor: "browser" | "ws",
    readonly url: string,
  ) {
    super();
    this.#connection = connection;
    this.#flavor = flavor;
    this.binaryType = flavor === "ws" ? "nodebuffer" : "blob";
    connection.onMessage = (payload) => this.#receiveFrame(decodeFrame(payload));
    connection.onClose = (reason) =>
      this.#finishClose(reason === "closed_by_peer" ? this.#sentStatus : undefined);
  }

  /** Keeps the listeners and other internals out of a logged socket or event. */
  [inspect.custom](): string {
    return `WebSocket { url: ${inspect(this.url)}, readyState: ${this.readyState} }`;
  }

  addEventListener(type: string, listener: DomListener, options?: { once?: boolean }): void {
    const listeners = this.#domListeners.get(type) ?? new Map<DomListener, { once?: boolean }>();
    this.#domListeners.set(type, listeners.set(listener, { once: options?.once }));
  }

  removeEventListener(type: string, listener: DomListener): void {
    this.#domListeners.get(type)?.delete(listener);
  }

  /** The `ws` package takes options and a callback after `data`. */
  send(data: unknown, ...rest: unknown[]): void {
    if (this.readyState === CONNECTING) {
      throw new DOMException("the WebSocket is still in the state CONNECTING", "InvalidStateError");
    }
    const isBinary =
      (rest[0] as { binary?: boolean } | undefined)?.binary ?? typeof data !== "string";
    this.#sendFrame(encodeFrame(isBinary ? FrameType.binary : FrameType.text, data));
    const callback = rest.at(-1);
    if (typeof callback !== "function") return;
    process.nextTick(
      callback,
      this.readyState === OPEN ? null : new Error("WebSocket is not open"),
    );
  }

  ping(data?: unknown): void {
    this.#sendFrame(encodeFrame(FrameType.ping, typeof data === "function" ? "" : data));
  }

  pong(data?: unknown): void {
    this.#sendFrame(encodeFrame(FrameType.pong, typeof data === "function" ? "" : data));
  }

  /** The `close` event follows when the peer has answered, or after the transport timeout. */
  close(code = NO_STATUS_CODE, reason: string | Buffer = ""): void {
    if (this.readyState === CONNECTING) this.terminate();
    if (this.readyState !== OPEN) return;
    this.#sentStatus = { code, reason: reason.toString() };
    this.#sendFrame(encodeFrame(FrameType.close, "", this.#sentStatus));
    this.readyState = CLOSING;
  }

  terminate(): void {
    if (this.readyState === CLOSED) return;
    this.readyState = CLOSING;
    this.#connection.close();
    getActiveRuntime().queueTask(() => this.#finishClose(undefined));
  }

  #sendFrame(frame: Buffer): void {
    if (this.readyState === OPEN) this.#connection.send(frame);
  }

  #receiveFrame(frame: Frame): void {
    switch (frame.type) {
      case FrameType.upgradeAccepted:
        this.protocol = frame.body.toString();
        this.readyState = OPEN;
        this.#dispatch("open", {});
        break;
      case FrameType.text:
      case FrameType.binary:
        this.#receiveData(frame.body, frame.type === FrameType.binary);
        break;
      case FrameType.ping:
        this.pong(frame.body);
        this.emit("ping", frame.body);
        break;
      case FrameType.pong:
        this.emit("pong", frame.body);
        break;
      case FrameType.close:
        this.#connection.close();
        this.#finishClose(splitHead(frame)[0] as CloseStatus);
        break;
    }
  }

  #receiveData(body: Buffer, isBinary: boolean): void {
    // A browser drops messages after `close`, and `ws` delivers them.
    if (this.readyState !== OPEN && this.#flavor === "browser") return;
    if (!isBinary) return this.#dispatch("message", { data: body.toString() }, body, false);
    const bytes = copyBytes(body);
    const data =
      this.binaryType === "blob"
        ? new Blob([bytes])
        : this.binaryType === "arraybuffer"
          ? bytes.buffer
          : Buffer.from(bytes.buffer);
    this.#dispatch("message", { data }, data, true);
  }

  /** `status` is undefined if there was no closing handshake. */
  #finishClose(status: CloseStatus | undefined): void {
    if (this.readyState === CLOSED) return;
    const wasConnecting = this.readyState === CONNECTING;
    this.readyState = CLOSED;
    if (wasConnecting) {
      const message = `connect ECONNREFUSED ${this.url}`;
      const error = Object.assign(new Error(message), { code: "ECONNREFUSED" });
      this.#dispatch("error", this.#flavor === "ws" ? { error, message } : {}, error);
    }
    const { code, reason } = status ?? { code: ABNORMAL_CLOSURE_CODE, reason: "" };
    this.#dispatch("close", { code, reason, wasClean: !!status }, code, Buffer.from(reason));
  }

  #dispatch(type: EventType, fields: object, ...emitterParameters: unknown[]): void {
    const event = { type, target: this, currentTarget: this, ...fields };
    const listeners = this.#domListeners.get(type);
    const hasDomListener = this[`on${type}`] !== null || !!listeners?.size;
    for (const listener of [this[`on${type}`], ...(listeners?.keys() ?? [])]) {
      if (!listener) continue;
      if (listeners?.get(listener)?.once) listeners.delete(listener);
      if (typeof listener === "function") listener.call(this, event);
      else listener.handleEvent(event);
    }
    // As in `ws`, an `error` event without any listener throws.
    if (this.listenerCount(type) > 0 || (this.#flavor === "ws" && !hasDomListener)) {
      this.emit(type, ...emitterParameters);
    }
  }
}

Object.assign(WebSocketEnd, READY_STATES);
Object.assign(WebSocketEnd.prototype, READY_STATES);

/** Returns the `WebSocket` constructor of the node that owns `network`. */
export function createWebSocketClass(network: Network, flavor: "browser" | "ws"): object {
  return class WebSocket extends WebSocketEnd {
    /** The `ws` package takes options with `headers` as the second or third argument. */
    constructor(address: string | URL, protocols?: unknown, options?: unknown) {
      const url = new URL(address);
      const connection = network.connectToBackend("WebSocket");
      super(connection, flavor, url.href);
      const { headers = {} } = Object(options ?? protocols) as Partial<UpgradeRequest>;
      // Some servers identify a connection by this header.
      const key = network.runtime.random.fillBytes(Buffer.alloc(16));
      const request: UpgradeRequest = {
        url: url.pathname + url.search,
        protocols: [protocols].flat().filter((protocol) => typeof protocol === "string"),
        headers: { host: url.host, "sec-websocket-key": key.toString("base64"), ...headers },
      };
      connection.onOpen = () => connection.send(encodeFrame(FrameType.upgrade, "", request));
    }

    static override [Symbol.hasInstance](value: unknown): boolean {
      const prototype = this === WebSocket ? WebSocketEnd.prototype : this.prototype;
      return Object.prototype.isPrototypeOf.call(prototype, value as object);
    }
  };
}
