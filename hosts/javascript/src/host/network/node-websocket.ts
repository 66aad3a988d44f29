/** The `WebSocket` class of the `ws` package, for clients and for the sockets of a server. */

import { EventEmitter } from "node:events";
import { inspect } from "node:util";

import type { Connection } from "../../node.js";
import { copyBytes } from "../bytes.js";
import { defineEventHandlers, type EventHandler } from "./events.js";
import { FrameType } from "./frame.js";
import type { Network } from "./network.js";
import { refuseEvents, refuseMethods, refuseOptions, refuseProperties } from "./refusals.js";
import {
  getPayloadBytes,
  MAX_REASON_BYTES,
  NO_STATUS_CODE,
  parseSocketUrl,
  READY_STATES,
  SocketEnd,
} from "./socket-end.js";

const { CONNECTING, OPEN } = READY_STATES;
const API = "the `WebSocket` of ws";
const DEFAULT_MAX_PAYLOAD_BYTES = 100 * 2 ** 20;
const DEFAULT_CLOSE_TIMEOUT_MILLIS = 30_000;
const MAX_CONTROL_FRAME_BYTES = 125;
const BINARY_TYPES = ["nodebuffer", "arraybuffer", "fragments", "blob"];
/** The options of a client that would change what it or the server observes. */
const REFUSED_CLIENT_OPTIONS = [
  ...["agent", "createConnection", "finishRequest", "generateMask", "lookup", "socketPath"],
  ...["cert", "key", "pfx", "checkServerIdentity", "signal", "timeout", "skipUTF8Validation"],
];

/** The options that apply to a client and to the sockets of a server. */
export interface SocketOptions {
  autoPong?: boolean;
  closeTimeout?: number;
  maxPayload?: number;
}

interface ClientOptions extends SocketOptions {
  auth?: string;
  handshakeTimeout?: number;
  headers?: Record<string, string>;
  origin?: string;
}

export interface NodeWebSocket extends EventEmitter {
  /** Makes a socket that was constructed with `null` the server's end of `connection`. */
  acceptConnection(connection: Connection, protocol: string, options: SocketOptions): void;
}

type DomListener = EventHandler | { handleEvent: EventHandler };

/** Returns the fields of the event that a DOM listener gets for these emitted `parameters`. */
function convertToEventFields(type: string, [first, second]: unknown[]): object {
  if (type === "message") return { data: second ? first : String(first) };
  if (type === "error") return { error: first, message: (first as Error).message };
  if (type === "close") return { code: first, reason: String(second), wasClean: first !== 1006 };
  return {};
}

function isValidCloseCode(code: number): boolean {
  const isReserved = code >= 1004 && code <= 1006;
  return (code >= 1000 && code <= 1014 && !isReserved) || (code >= 3000 && code <= 4999);
}

function createHeaders(url: URL, options: ClientOptions): Record<string, string> {
  const credentials =
    url.username || url.password ? `${url.username}:${url.password}` : options.auth;
  return {
    ...(credentials && { authorization: `Basic ${Buffer.from(credentials).toString("base64")}` }),
    ...options.headers,
    ...(options.origin && { origin: options.origin }),
  };
}

/** Returns the class for the node that owns `network`. */
export function createNodeWebSocketClass(network: Network): new (address: null) => NodeWebSocket {
  const { setTimeout, clearTimeout } = network.timers.functions;

  class WebSocket extends EventEmitter implements NodeWebSocket {
    readonly url: string | undefined;
    readonly extensions = "";
    readonly isPaused = false;
    /** The network takes each frame at once, so this counts only what was sent after `close`. */
    bufferedAmount = 0;
    #end!: SocketEnd;
    #options: SocketOptions = {};
    #binaryType = "nodebuffer";
    /** The timeout of the opening or closing handshake. */
    #handshakeTimer: unknown;
    readonly #domListeners = new WeakMap<object, DomListener>();

    constructor(
      address: unknown,
      protocols?: string | string[] | ClientOptions,
      options?: ClientOptions,
    ) {
      super();
      refuseEvents(API, this, ["upgrade", "unexpected-response", "redirect"]);
      if (address === null) return;
      const url = parseSocketUrl(address);
      if (!url) throw new SyntaxError(`Invalid URL: ${address as string}`);
      const isList = typeof protocols === "string" || Array.isArray(protocols);
      const settings: ClientOptions = (isList ? options : (protocols ?? options)) ?? {};
      refuseOptions(API, settings, REFUSED_CLIENT_OPTIONS);
      this.url = url.href;
      this.#attach(network.connectToBackend("WebSocket"), settings);
      this.#end.requestUpgrade(url, isList ? [protocols].flat() : [], createHeaders(url, settings));
      if (!settings.handshakeTimeout) return;
      const abortHandshake = () => this.#end.terminate("Opening handshake has timed out");
      this.#handshakeTimer = setTimeout(abortHandshake, settings.handshakeTimeout);
    }

    get readyState(): number {
      return this.#end.readyState;
    }

    get protocol(): string {
      return this.#end.protocol;
    }

    get binaryType(): string {
      return this.#binaryType;
    }

    set binaryType(type: string) {
      if (BINARY_TYPES.includes(type)) this.#binaryType = type;
    }

    acceptConnection(connection: Connection, protocol: string, options: SocketOptions): void {
      this.#attach(connection, options);
      this.#end.acceptUpgrade(protocol);
    }

    addEventListener(type: string, listener: DomListener, options?: { once?: boolean }): void {
      if (this.#findEmitterListener(type, listener)) return;
      const callListener = (...parameters: unknown[]): void => {
        const event = { type, target: this, ...convertToEventFields(type, parameters) };
        if (typeof listener === "function") listener.call(this, event);
        else listener.handleEvent(event);
      };
      this.#domListeners.set(callListener, listener);
      if (options?.once) this.once(type, callListener);
      else this.on(type, callListener);
    }

    removeEventListener(type: string, listener: DomListener): void {
      const emitterListener = this.#findEmitterListener(type, listener);
      if (emitterListener) this.off(type, emitterListener);
    }

    /** Options and a callback may follow `data`. */
    send(data: unknown, ...rest: unknown[]): void {
      const { binary, fin } = Object(rest[0]) as { binary?: boolean; fin?: boolean };
      refuseOptions("`send` of ws", { "fin: false": fin === false }, ["fin: false"]);
      const isText = typeof data === "string" || typeof data === "number";
      this.#sendFrame((binary ?? !isText) ? FrameType.binary : FrameType.text, [data, ...rest]);
    }

    ping(...parameters: unknown[]): void {
      this.#sendFrame(FrameType.ping, parameters, MAX_CONTROL_FRAME_BYTES);
    }

    pong(...parameters: unknown[]): void {
      this.#sendFrame(FrameType.pong, parameters, MAX_CONTROL_FRAME_BYTES);
    }

    close(code?: number, reason: string | Buffer = ""): void {
      if (this.readyState === CONNECTING) return this.terminate();
      if (this.readyState !== OPEN) return;
      if (code !== undefined && !isValidCloseCode(code)) {
        throw new TypeError("First argument must be a valid error code number");
      }
      if (code !== undefined && Buffer.byteLength(reason) > MAX_REASON_BYTES) {
        throw new RangeError(`The message must not be greater than ${MAX_REASON_BYTES} bytes`);
      }
      this.#end.close({ code: code ?? NO_STATUS_CODE, reason: code ? reason.toString() : "" });
      const abortClose = () => this.terminate();
      const timeoutMillis = this.#options.closeTimeout ?? DEFAULT_CLOSE_TIMEOUT_MILLIS;
      this.#handshakeTimer = setTimeout(abortClose, timeoutMillis);
    }

    terminate(): void {
      this.#end.terminate();
    }

    /** Keeps the listeners and other internals out of a logged socket or event. */
    [inspect.custom](): string {
      return `WebSocket { url: ${inspect(this.url)}, readyState: ${this.readyState} }`;
    }

    #attach(connection: Connection, options: SocketOptions): void {
      this.#options = options;
      this.#end = new SocketEnd(network, connection, {
        onOpen: () => {
          clearTimeout(this.#handshakeTimer);
          this.emit("open");
        },
        onMessage: (body, isBinary) =>
          void this.emit("message", isBinary ? this.#convertBinary(body) : body, isBinary),
        onPing: (body) => {
          if (options.autoPong ?? true) this.#end.sendFrame(FrameType.pong, body);
          this.emit("ping", body);
        },
        onPong: (body) => void this.emit("pong", body),
        onError: (error) => void this.emit("error", error),
        onClose: ({ code, reason }) => {
          clearTimeout(this.#handshakeTimer);
          this.emit("close", code, Buffer.from(reason));
        },
      });
      this.#end.maxPayloadBytes = options.maxPayload ?? DEFAULT_MAX_PAYLOAD_BYTES;
    }

    /** As in `ws`, a `Buffer` is a view that starts after the frame's header. */
    #convertBinary(body: Buffer): unknown {
      if (this.#binaryType === "arraybuffer") return copyBytes(body).buffer;
      if (this.#binaryType === "blob") return new Blob([body]);
      return this.#binaryType === "fragments" ? [body] : body;
    }

    #findEmitterListener(type: string, listener: DomListener): (() => void) | undefined {
      const listeners = this.listeners(type) as (() => void)[];
      return listeners.find((candidate) => this.#domListeners.get(candidate) === listener);
    }

    /** `parameters` start with the optional data and end with an optional callback. */
    #sendFrame(type: FrameType, parameters: unknown[], maxBytes = Infinity): void {
      const state = Object.keys(READY_STATES)[this.readyState] ?? "";
      const message = `WebSocket is not open: readyState ${this.readyState} (${state})`;
      if (this.readyState === CONNECTING) throw new Error(message);
      const callback = parameters.find((parameter) => typeof parameter === "function");
      const data = parameters[0] === callback ? "" : (parameters[0] ?? "");
      let payload = typeof data === "number" ? String(data) : data;
      if (Array.isArray(payload)) payload = Buffer.from(payload as number[]);
      const isOpen = this.readyState === OPEN;
      if (!isOpen) this.bufferedAmount += getPayloadBytes(payload);
      else if (getPayloadBytes(payload) <= maxBytes) this.#end.sendFrame(type, payload);
      else throw new RangeError(`The data size must not be greater than ${maxBytes} bytes`);
      if (callback) process.nextTick(callback, isOpen ? null : new Error(message));
    }
  }
  defineEventHandlers(WebSocket.prototype);
  refuseMethods(API, WebSocket.prototype, ["pause", "resume", "setSocket"]);
  refuseProperties(API, WebSocket.prototype, ["_socket", "_sender", "_receiver"]);
  Object.assign(WebSocket.prototype, READY_STATES);
  return Object.assign(WebSocket, READY_STATES);
}
