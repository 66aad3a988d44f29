/** Where React Native's `XMLHttpRequest` and `WebSocket` differ from the standard ones of the host. */

import { device, hostGlobals } from "../device.js";
import { createBlob, findBlobContent } from "./blob.js";
import { retainedGlobals } from "./host-scope.js";

const { Buffer, URL } = hostGlobals;
const CONNECTING = 0;
const CLOSING = 2;
const NORMAL_CLOSURE_CODE = 1000;

/* eslint-disable @typescript-eslint/no-unused-vars -- only a class can declare accessors for `super` */
declare class StandardRequest {
  responseType: string;
  get response(): unknown;
  open(method: string, url: unknown, ...parameters: unknown[]): void;
  send(body: unknown): void;
  getResponseHeader(name: string): string | null;
}

declare class StandardWebSocket {
  constructor(url: string, protocols: unknown, options: object);
  get binaryType(): string | undefined;
  set binaryType(type: string | undefined);
  get bufferedAmount(): number | undefined;
  get readyState(): number;
  close(code: number, reason: string): void;
  send(data: unknown): void;
}
/* eslint-enable @typescript-eslint/no-unused-vars */

export function checkAbsoluteUrl(url: unknown): void {
  if (!URL.canParse(String(url))) {
    const advice = "pass an absolute URL, because an app has no origin";
    device.rejectUnsupported(`a request to "${String(url)}"`, advice);
  }
}

export class XMLHttpRequest extends (retainedGlobals.XMLHttpRequest as typeof StandardRequest) {
  #blob: object | undefined;

  override get response(): unknown {
    if (this.responseType !== "blob") return super.response;
    // The host's `Blob` has no synchronous read.
    this.responseType = "arraybuffer";
    const content = super.response as ArrayBuffer | null;
    this.responseType = "blob";
    const type = this.getResponseHeader("content-type") ?? "";
    return content && (this.#blob ??= createBlob(Buffer.from(content), type));
  }

  override open(method: string, url: unknown, isAsync: unknown = true): void {
    if (!isAsync) throw new Error("Synchronous http requests are not supported");
    checkAbsoluteUrl(url);
    this.#blob = undefined;
    super.open(method, url);
  }

  override send(body: unknown): void {
    super.send(findBlobContent(body) ?? body);
  }
}

export class WebSocket extends (retainedGlobals.WebSocket as typeof StandardWebSocket) {
  #binaryType: string | undefined;
  #hasCloseBeenCalled = false;

  constructor(url: string, protocols?: unknown, options?: { headers?: Record<string, string> }) {
    checkAbsoluteUrl(url);
    const headers = { ...options?.headers };
    if (!Object.keys(headers).some((name) => name.toLowerCase() === "origin"))
      headers.origin = new URL(url).origin.replace(/^ws/, "http");
    const isList = typeof protocols === "string" || Array.isArray(protocols);
    super(url, isList ? protocols : [], { headers });
    super.binaryType = "arraybuffer";
  }

  override get binaryType(): string | undefined {
    return this.#binaryType;
  }

  override set binaryType(type: string | undefined) {
    if (type === "blob")
      device.rejectUnsupported('the `binaryType` "blob" of React Native', 'use "arraybuffer"');
    if (type !== "arraybuffer")
      throw new Error("binaryType must be either 'blob' or 'arraybuffer'");
    this.#binaryType = type;
  }

  /** React Native declares it, and never sets it. */
  override get bufferedAmount(): undefined {
    return undefined;
  }

  override get readyState(): number {
    return this.#hasCloseBeenCalled && super.readyState === CONNECTING ? CLOSING : super.readyState;
  }

  /** Android's module knows a socket only once it is open, so one that is closed before still opens. */
  override close(code?: unknown, reason?: unknown): void {
    this.#hasCloseBeenCalled = true;
    if (super.readyState === CONNECTING) return;
    super.close(
      typeof code === "number" ? code : NORMAL_CLOSURE_CODE,
      typeof reason === "string" ? reason : "",
    );
  }

  override send(data: unknown): void {
    if (this.readyState === CONNECTING) throw new Error("INVALID_STATE_ERR");
    if (super.readyState === CONNECTING)
      device.rejectUnsupported(
        "`send` on a `WebSocket` that was closed before it opened",
        "omit it",
      );
    const payload = findBlobContent(data) ?? data;
    const isBinary = payload instanceof ArrayBuffer || ArrayBuffer.isView(payload);
    if (typeof payload !== "string" && !isBinary) throw new Error("Unsupported data type");
    super.send(payload);
  }

  ping(): never {
    device.rejectUnsupported("`WebSocket.ping` of React Native", "send a message");
  }
}
