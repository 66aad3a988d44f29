/** `net.Socket` and `tls.TLSSocket`. TLS is not simulated: its bytes are sent as they are. */

import { addAbortSignal, Duplex } from "node:stream";

import { getActiveRealm } from "../active-realm.js";
import type { ByteStream } from "../network/byte-stream.js";
import { MAX_DELAY_MILLIS, type Timeout } from "../timers.js";
import { prepareStreams } from "../web/shared.js";
import { ReadQueue } from "./read-queue.js";
import { createNodeError, createSystemError } from "./system-error.js";

type Callback = (error?: Error | null) => void;

export interface SocketOptions {
  allowHalfOpen?: boolean;
  signal?: AbortSignal;
  timeout?: number;
  keepAlive?: boolean;
  keepAliveInitialDelay?: number;
  host?: string | null;
  port?: number | string;
  path?: string | null;
  /** A connected socket for TLS to continue on. */
  socket?: unknown;
  onread?: unknown;
}

/** libuv sends ten keepalive probes, a second apart. */
const KEEPALIVE_PROBE_MILLIS = 10_000;
/** Linux's idle time before the first probe, unless the engine sets one. */
const DEFAULT_KEEPALIVE_MILLIS = 7_200_000;

prepareStreams();

/** Parses the forms `(options)`, `(port, host, options)` and `(path)`, each with a callback or without. */
export function parseAddressArguments<Options extends SocketOptions>(
  parameters: unknown[],
): [Options, (() => void) | undefined] {
  const [first, second] = parameters;
  const isPath = typeof first === "string" && !(Number(first) >= 0);
  const isPort = !isPath && (typeof first === "number" || typeof first === "string");
  const options = {
    ...(parameters.find((parameter) => typeof parameter === "object") as Options),
    ...(isPath && { path: first }),
    ...(isPort && { port: first }),
    ...(typeof second === "string" && { host: second }),
  };
  return [options, parameters.find((parameter) => typeof parameter === "function") as () => void];
}

export class Socket extends Duplex {
  connecting = false;
  bytesRead = 0;
  bytesWritten = 0;
  timeout: number | undefined;
  /** It is called before each chunk is passed on. */
  onReceive: (() => void) | undefined;
  readonly #realm = getActiveRealm();
  #stream: ByteStream | undefined;
  #reads: ReadQueue | undefined;
  #onDrain: Callback | undefined;
  #idleTimer: Timeout | undefined;
  #lastActivityMicros = 0;
  #keepaliveMillis: number | undefined;

  constructor(options: SocketOptions = {}) {
    super({ allowHalfOpen: Boolean(options.allowHalfOpen), emitClose: false });
    if (options.signal) addAbortSignal(options.signal, this);
    if (options.keepAlive) this.setKeepAlive(true, options.keepAliveInitialDelay);
  }

  get pending(): boolean {
    return !this.#stream || this.connecting || this.destroyed;
  }

  get readyState(): string {
    if (this.connecting) return "opening";
    if (this.readable) return this.writable ? "open" : "readOnly";
    return this.writable ? "writeOnly" : "closed";
  }

  get bufferSize(): number {
    return this.writableLength;
  }

  get localAddress(): string | undefined {
    return this.#stream?.local.address;
  }

  get localPort(): number | undefined {
    return this.#stream?.local.port;
  }

  get remoteAddress(): string | undefined {
    return this.#stream?.remote.address;
  }

  get remotePort(): number | undefined {
    return this.#stream?.remote.port;
  }

  get remoteFamily(): string | undefined {
    return this.#stream && "IPv4";
  }

  address(): object {
    return this.#stream ? { ...this.#stream.local, family: "IPv4" } : {};
  }

  connect(...parameters: unknown[]): this {
    const [options, onConnect] = parseAddressArguments(parameters);
    const refusedName = (["path", "socket", "onread"] as const).find((name) => options[name]);
    if (refusedName) {
      this.#realm.runtime.rejectUnsupported(
        `the option \`${refusedName}\` of a socket`,
        "connect to a host and a port",
      );
    }
    if (onConnect) this.once("connect", onConnect);
    if (this.destroyed) Reflect.apply(Reflect.get(this, "_undestroy") as () => void, this, []);
    this.connecting = true;
    this.attachStream(
      this.#realm.network.connect(options.host ?? "localhost", Number(options.port)),
    );
    return this;
  }

  /** Makes this socket the listener of `stream`. */
  attachStream(stream: ByteStream): void {
    this.#stream = stream;
    if (this.#keepaliveMillis !== undefined) stream.setKeepalive(this.#keepaliveMillis);
    const reads = new ReadQueue(this.#realm, stream, {
      onConnect: () => {
        this.connecting = false;
        this.#recordActivity();
        this.emit("connect");
        this.emit("ready");
      },
      onData: (chunk) => {
        this.bytesRead += chunk.length;
        this.onReceive?.();
        this.#recordActivity();
        if (!this.push(chunk)) reads.setPaused(true);
      },
      onEnd: () => {
        this.push(null);
        this.read(0);
      },
      onDrain: () => this.#completeWrite(),
      onError: (errno) => void this.destroy(this.#createError(errno, stream)),
    });
    this.#reads = reads;
  }

  setTimeout(millis: number, onTimeout?: () => void): this {
    if (this.destroyed) return this;
    if (millis !== this.timeout) {
      this.timeout = millis;
      this.#idleTimer?.close();
      this.#idleTimer = undefined;
    }
    this.#recordActivity();
    if (onTimeout && millis > 0) this.once("timeout", onTimeout);
    else if (onTimeout) this.off("timeout", onTimeout);
    return this;
  }

  setKeepAlive(isEnabled = false, initialDelayMillis = 0): this {
    if (!isEnabled) return this;
    const idleMillis = initialDelayMillis >= 1000 ? initialDelayMillis : DEFAULT_KEEPALIVE_MILLIS;
    this.#keepaliveMillis = idleMillis + KEEPALIVE_PROBE_MILLIS;
    this.#stream?.setKeepalive(this.#keepaliveMillis);
    return this;
  }

  /** The simulated network never delays a small segment. */
  setNoDelay(): this {
    return this;
  }

  /** A node never exits by itself, so a reference has no effect. */
  ref(): this {
    return this;
  }

  unref(): this {
    return this;
  }

  destroySoon(): void {
    if (this.writable) this.end();
    if (this.writableFinished) this.destroy();
    else this.once("finish", () => this.destroy());
  }

  resetAndDestroy(): this {
    this.#stream?.reset();
    return this.destroy();
  }

  override _read(): void {
    this.#reads?.setPaused(false);
  }

  override _write(chunk: Buffer, encoding: BufferEncoding, callback: Callback): void {
    if (this.connecting) {
      this.#onDrain = callback;
      return void this.once("connect", () => this._write(chunk, encoding, callback));
    }
    if (!this.#stream) return callback(createNodeError("ERR_SOCKET_CLOSED", "Socket is closed"));
    this.bytesWritten += chunk.length;
    this.#onDrain = callback;
    if (this.#stream.write(chunk)) this.#completeWrite();
  }

  override _writev(writes: { chunk: Buffer }[], callback: Callback): void {
    this._write(Buffer.concat(writes.map(({ chunk }) => chunk)), "binary", callback);
  }

  override _final(callback: Callback): void {
    if (this.connecting) return void this.once("connect", () => this._final(callback));
    this.#stream?.shutDown();
    callback();
  }

  override _destroy(error: Error | null, callback: Callback): void {
    this.connecting = false;
    this.#idleTimer?.close();
    this.#stream?.close();
    callback(error);
    if (this.#onDrain) {
      this.#completeWrite(error ?? createNodeError("ERR_SOCKET_CLOSED", "Socket is closed"));
    }
    this.#realm.runtime.tasks.queueTask(() => void this.emit("close", error !== null));
  }

  /**
   * A running timer is not moved, and checks the time when it fires. That saves an effect for each
   * chunk.
   */
  #recordActivity(): void {
    this.#lastActivityMicros = this.#realm.runtime.monotonicMicros;
    if (this.timeout && !this.#idleTimer && !this.destroyed) this.#checkIdleTime();
  }

  #checkIdleTime(): void {
    const { runtime, timers } = this.#realm;
    const idleMillis = (runtime.monotonicMicros - this.#lastActivityMicros) / 1000;
    const remainingMillis = Math.ceil((this.timeout ?? 0) - idleMillis);
    this.#idleTimer = undefined;
    if (remainingMillis <= 0) return void this.emit("timeout");
    const delayMillis = Math.min(remainingMillis, MAX_DELAY_MILLIS);
    this.#idleTimer = timers.startNamedTimer(
      "socket timeout",
      () => this.#checkIdleTime(),
      delayMillis,
    );
  }

  #completeWrite(error?: Error): void {
    const callback = this.#onDrain;
    this.#onDrain = undefined;
    this.#recordActivity();
    callback?.(error);
  }

  #createError(errno: number, { remote }: ByteStream): Error {
    if (!this.connecting) return createSystemError(errno, "read", (code) => `read ${code}`);
    const formatMessage = (code: string) => `connect ${code} ${remote.address}:${remote.port}`;
    return createSystemError(errno, "connect", formatMessage, remote);
  }
}

export class TLSSocket extends Socket {
  readonly encrypted = true;
  readonly authorized = true;
  readonly alpnProtocol = false;

  override connect(...parameters: unknown[]): this {
    this.prependOnceListener("connect", () => process.nextTick(() => this.emit("secureConnect")));
    return super.connect(...parameters);
  }

  getPeerCertificate(): never {
    const advice = "authenticate with a header";
    return getActiveRealm().runtime.rejectUnsupported("`getPeerCertificate`", advice);
  }
}

/** Returns `net.connect` for `Socket`, and `tls.connect` for `TLSSocket`. */
export function createConnectFunction(Class: typeof Socket): (...parameters: unknown[]) => Socket {
  return (...parameters) => {
    const [options, onConnect] = parseAddressArguments(parameters);
    const socket = new Class(options);
    if (options.timeout) socket.setTimeout(options.timeout);
    if (onConnect)
      socket.once(socket instanceof TLSSocket ? "secureConnect" : "connect", onConnect);
    return socket.connect(options);
  };
}
