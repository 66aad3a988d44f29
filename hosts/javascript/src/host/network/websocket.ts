/** The global `WebSocket`, as the WHATWG standard defines it. */

import { inspect, types } from "node:util";

import type { RealmServices } from "../active-realm.js";
import { copyBytes, toBuffer } from "../bytes.js";
import { HeaderTable } from "../web/fetch/headers.js";
import { fireEvent, PlatformEventTarget } from "../web/listeners.js";
import { EventQueue } from "./event-queue.js";
import { CloseEvent, defineEventHandlers, MessageEvent } from "./events.js";
import { BACKEND_ORIGIN } from "./network.js";
import { NO_STATUS_CODE, WebSocketTransport } from "./websocket-transport.js";

const READY_STATES = { CONNECTING: 0, OPEN: 1, CLOSING: 2, CLOSED: 3 };
const { CONNECTING, OPEN, CLOSING, CLOSED } = READY_STATES;
const NORMAL_CLOSURE_CODE = 1000;
const ABNORMAL_CLOSURE = { code: 1006, reason: "" };
const MAX_REASON_BYTES = 123;

/** Node accepts this as the second argument, and React Native as the third. A browser has neither. */
interface Options {
  protocols?: string | string[];
  headers?: Record<string, string>;
  dispatcher?: unknown;
}

/** A client that is offline connects to one address again and again. */
let lastAddress: { text: string; url: URL; origin: string } | undefined;

function parseAddress(address: unknown): { url: URL; origin: string } {
  const text = String(address);
  if (lastAddress?.text === text) return lastAddress;
  const url = URL.canParse(text, BACKEND_ORIGIN) ? new URL(text, BACKEND_ORIGIN) : undefined;
  if (!url || !/^(http|ws)s?:$/.test(url.protocol) || text.includes("#")) {
    throw new DOMException(`invalid WebSocket URL ${text}`, "SyntaxError");
  }
  url.protocol = url.protocol.replace("http", "ws");
  lastAddress = { text, url, origin: url.origin };
  return lastAddress;
}

function parseHeaders(init: unknown): HeaderTable {
  const table = new HeaderTable("none");
  table.appendInit(init);
  return table;
}

function convertPayload(data: unknown): Blob | Uint8Array | string {
  if (typeof data === "string" || data instanceof Uint8Array || data instanceof Blob) return data;
  return ArrayBuffer.isView(data) || types.isAnyArrayBuffer(data) ? toBuffer(data) : String(data);
}

/** Returns the `WebSocket` constructor of the node that owns `realm`. */
export function createWebSocketClass(realm: RealmServices): object {
  const { runtime } = realm;

  class WebSocket extends PlatformEventTarget {
    readonly #url: URL;
    readonly #origin: string;
    readonly #transport: WebSocketTransport;
    #readyState = CONNECTING;
    #protocol = "";
    #binaryType: "blob" | "arraybuffer" = "blob";
    #unwrittenByteCount = 0;
    /** A message counts as buffered until the end of the task that has written it. */
    #lastWrites = { taskIndex: 0, byteCount: 0 };
    #isClosedByEngine = false;

    constructor(address: unknown, protocols?: string | string[] | Options, options?: Options) {
      super();
      ({ url: this.#url, origin: this.#origin } = parseAddress(address));
      const isList = typeof protocols === "string" || Array.isArray(protocols);
      if (
        realm.isBrowser &&
        protocols &&
        !isList &&
        !(Symbol.iterator in (Object(protocols) as object))
      )
        throw new DOMException("the subprotocols are neither a string nor a list", "SyntaxError");
      const settings: Options = {
        ...(isList ? { protocols } : protocols),
        ...(!realm.isBrowser && options),
      };
      if (settings.dispatcher) {
        runtime.rejectUnsupported("the option `dispatcher` of `WebSocket`", "omit it");
      }
      const protocolList =
        typeof settings.protocols === "string"
          ? [settings.protocols]
          : [...(settings.protocols ?? [])];
      const events = new EventQueue(realm);
      this.#transport = new WebSocketTransport(
        realm,
        this.#url,
        protocolList,
        settings.headers && parseHeaders(settings.headers),
        {
          onOpen: (protocol) => events.queueEvent(() => this.#dispatchOpen(protocol)),
          onMessage: (data, isBinary) =>
            events.queueEvent(() => this.#dispatchMessage(data, isBinary)),
          onWritten: (byteCount) => this.#recordWrite(byteCount),
          onClosing: () => events.queueEvent(() => (this.#readyState = CLOSING)),
          onClose: (status, hasFailed) =>
            events.queueEvent(() => {
              this.#readyState = CLOSED;
              if (hasFailed) fireEvent(this, new Event("error"));
              const fields = { ...(status ?? ABNORMAL_CLOSURE), wasClean: status !== undefined };
              fireEvent(this, new CloseEvent("close", fields));
            }),
        },
      );
    }

    get url(): string {
      return this.#url.href;
    }

    get readyState(): number {
      return this.#readyState;
    }

    get protocol(): string {
      return this.#protocol;
    }

    get bufferedAmount(): number {
      const { taskIndex, byteCount } = this.#lastWrites;
      return this.#unwrittenByteCount + (taskIndex === runtime.totalTaskCount ? byteCount : 0);
    }

    get binaryType(): string {
      return this.#binaryType;
    }

    set binaryType(type: string) {
      if (type === "blob" || type === "arraybuffer") this.#binaryType = type;
    }

    send(data: unknown): void {
      if (this.#readyState === CONNECTING) {
        throw new DOMException(
          "the WebSocket is still in the state CONNECTING",
          "InvalidStateError",
        );
      }
      const payload = convertPayload(data);
      const byteCount = payload instanceof Blob ? payload.size : Buffer.byteLength(payload);
      this.#unwrittenByteCount += byteCount;
      if (this.#readyState === OPEN) this.#transport.writer.writeMessage(payload, byteCount);
    }

    close(code?: number, reason = ""): void {
      // React Native also sends the codes of the protocol itself, such as 1001.
      const minCode = runtime.platform === "react-native" ? NORMAL_CLOSURE_CODE : 3000;
      if (
        code !== undefined &&
        code !== NORMAL_CLOSURE_CODE &&
        !(code >= minCode && code <= 4999)
      ) {
        const message = `the close code ${code} is neither 1000 nor between 3000 and 4999`;
        throw new DOMException(message, "InvalidAccessError");
      }
      if (Buffer.byteLength(reason) > MAX_REASON_BYTES) {
        throw new DOMException(`the close reason exceeds ${MAX_REASON_BYTES} bytes`, "SyntaxError");
      }
      if (this.#readyState >= CLOSING) return;
      if (this.#readyState === CONNECTING) this.#transport.abort();
      else this.#transport.close(code ?? (reason ? NORMAL_CLOSURE_CODE : NO_STATUS_CODE), reason);
      this.#readyState = CLOSING;
      this.#isClosedByEngine = true;
    }

    /** Keeps the listeners and other internals out of a logged socket or event. */
    [inspect.custom](): string {
      return `WebSocket { url: ${inspect(this.url)}, readyState: ${this.readyState} }`;
    }

    #recordWrite(byteCount: number): void {
      const taskIndex = runtime.totalTaskCount;
      if (this.#lastWrites.taskIndex !== taskIndex) this.#lastWrites = { taskIndex, byteCount: 0 };
      this.#lastWrites.byteCount += byteCount;
      this.#unwrittenByteCount -= byteCount;
    }

    #dispatchOpen(protocol: string): void {
      if (this.#isClosedByEngine) return;
      this.#readyState = OPEN;
      this.#protocol = protocol;
      fireEvent(this, new Event("open"));
    }

    #dispatchMessage(body: Buffer, isBinary: boolean): void {
      // A browser drops the messages that arrive after `close`.
      if (this.#isClosedByEngine) return;
      const convertBinary = () =>
        this.#binaryType === "blob" ? new Blob([body]) : copyBytes(body).buffer;
      const data = isBinary ? convertBinary() : body.toString();
      fireEvent(this, new MessageEvent("message", { data, origin: this.#origin }));
    }
  }
  defineEventHandlers(WebSocket.prototype, ["open", "message", "error", "close"]);
  Object.assign(WebSocket.prototype, READY_STATES, { extensions: "" });
  return Object.assign(WebSocket, READY_STATES);
}
