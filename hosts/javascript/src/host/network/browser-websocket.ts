/** The global `WebSocket`, as the WHATWG standard defines it. */

import { inspect, types } from "node:util";

import { copyBytes } from "../bytes.js";
import { CloseEvent, defineEventHandlers, MessageEvent } from "./events.js";
import { FrameType } from "./frame.js";
import { BACKEND_ORIGIN, type Network } from "./network.js";
import { refuseOptions } from "./refusals.js";
import {
  getPayloadBytes,
  MAX_REASON_BYTES,
  NO_STATUS_CODE,
  parseSocketUrl,
  READY_STATES,
  SocketEnd,
} from "./socket-end.js";

const { CONNECTING, OPEN } = READY_STATES;
const NORMAL_CLOSURE_CODE = 1000;

/** Node accepts this as the second argument, and React Native as the third. */
interface Options {
  protocols?: string | string[];
  headers?: Record<string, string>;
}

function isBinary(data: unknown): boolean {
  return ArrayBuffer.isView(data) || types.isAnyArrayBuffer(data) || data instanceof Blob;
}

/** Returns the `WebSocket` constructor of the node that owns `network`. */
export function createBrowserWebSocketClass(network: Network): object {
  class WebSocket extends EventTarget {
    readonly url: string;
    readonly extensions = "";
    readonly #end: SocketEnd;
    #binaryType: "blob" | "arraybuffer" = "blob";
    /** The bytes that were sent in the task `taskIndex`. The network takes them when it ends. */
    #buffered = { taskIndex: 0, byteCount: 0 };
    #discardedByteCount = 0;

    constructor(address: unknown, protocols?: string | string[] | Options, options?: Options) {
      super();
      const url = parseSocketUrl(address, BACKEND_ORIGIN);
      if (!url) throw new DOMException(`invalid WebSocket URL ${String(address)}`, "SyntaxError");
      const isList = typeof protocols === "string" || Array.isArray(protocols);
      const settings: Options = { ...(isList ? { protocols } : protocols), ...options };
      refuseOptions("`WebSocket`", settings, ["dispatcher"]);
      this.url = url.href;
      this.#end = new SocketEnd(network, network.connectToBackend("WebSocket"), {
        onOpen: () => void this.dispatchEvent(new Event("open")),
        onMessage: (body, isBinary) => this.#dispatchMessage(body, isBinary, url.origin),
        onPing: (body) => this.#end.sendFrame(FrameType.pong, body),
        onError: () => void this.dispatchEvent(new Event("error")),
        onClose: (status, wasClean) =>
          void this.dispatchEvent(new CloseEvent("close", { ...status, wasClean })),
      });
      this.#end.requestUpgrade(url, [settings.protocols ?? []].flat(), settings.headers ?? {});
    }

    get readyState(): number {
      return this.#end.readyState;
    }

    get protocol(): string {
      return this.#end.protocol;
    }

    get bufferedAmount(): number {
      return this.#getQueuedByteCount() + this.#discardedByteCount;
    }

    get binaryType(): string {
      return this.#binaryType;
    }

    set binaryType(type: string) {
      if (type === "blob" || type === "arraybuffer") this.#binaryType = type;
    }

    send(data: unknown): void {
      if (this.readyState === CONNECTING) {
        throw new DOMException(
          "the WebSocket is still in the state CONNECTING",
          "InvalidStateError",
        );
      }
      const payload = isBinary(data) ? data : String(data);
      const byteCount = getPayloadBytes(payload);
      if (this.readyState !== OPEN) return void (this.#discardedByteCount += byteCount);
      const taskIndex = network.runtime.totalTaskCount;
      this.#buffered = { taskIndex, byteCount: this.#getQueuedByteCount() + byteCount };
      this.#end.sendFrame(typeof payload === "string" ? FrameType.text : FrameType.binary, payload);
    }

    close(code?: number, reason = ""): void {
      if (code !== undefined && code !== NORMAL_CLOSURE_CODE && !(code >= 3000 && code <= 4999)) {
        const message = `the close code ${code} is neither 1000 nor between 3000 and 4999`;
        throw new DOMException(message, "InvalidAccessError");
      }
      if (Buffer.byteLength(reason) > MAX_REASON_BYTES) {
        throw new DOMException(`the close reason exceeds ${MAX_REASON_BYTES} bytes`, "SyntaxError");
      }
      this.#end.close({ code: code ?? (reason ? NORMAL_CLOSURE_CODE : NO_STATUS_CODE), reason });
    }

    /** Keeps the listeners and other internals out of a logged socket or event. */
    [inspect.custom](): string {
      return `WebSocket { url: ${inspect(this.url)}, readyState: ${this.readyState} }`;
    }

    #getQueuedByteCount(): number {
      const { taskIndex, byteCount } = this.#buffered;
      return taskIndex === network.runtime.totalTaskCount ? byteCount : 0;
    }

    #dispatchMessage(body: Buffer, isBinary: boolean, origin: string): void {
      // A browser drops the messages that arrive after `close`.
      if (this.readyState !== OPEN) return;
      const convertBinary = () =>
        this.#binaryType === "blob" ? new Blob([body]) : copyBytes(body).buffer;
      const data = isBinary ? convertBinary() : body.toString();
      this.dispatchEvent(new MessageEvent("message", { data, origin }));
    }
  }
  defineEventHandlers(WebSocket.prototype);
  Object.assign(WebSocket.prototype, READY_STATES);
  return Object.assign(WebSocket, READY_STATES);
}
