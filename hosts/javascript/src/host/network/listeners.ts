/**
 * The servers of one process. A deployed server is behind a proxy, so the port in a client's URL is
 * rarely its own. A stream to a port without a server is therefore routed as a proxy would route it.
 */

import type { Runtime } from "../runtime.js";
import type { ByteStream } from "./byte-stream.js";

export interface Listener {
  acceptStream(stream: ByteStream): void;
  /** Returns true for an HTTP server that handles upgrades, as to WebSocket, of `url` if given. */
  hasUpgradeHandler(url?: string): boolean;
  /** Set by a `WebSocketServer` that has created this server for itself. */
  shouldUpgrade?: (request: { url: string }) => boolean;
}

/** A listener of the simulator on this port accepts every port. `node.serveHttp` has it too. */
export const ANY_PORT = 0;

export class Listeners {
  readonly #runtime: Runtime;
  readonly #byPort = new Map<number, Listener>();

  constructor(runtime: Runtime) {
    this.#runtime = runtime;
  }

  get isEmpty(): boolean {
    return this.#byPort.size === 0;
  }

  hasPort(port: number): boolean {
    return this.#byPort.has(port);
  }

  addListener(port: number, listener: Listener): void {
    if (this.isEmpty) this.#runtime.emitEffect({ type: "listen", port: ANY_PORT });
    this.#byPort.set(port, listener);
  }

  removeListener(port: number): void {
    this.#byPort.delete(port);
    if (this.isEmpty) this.#runtime.emitEffect({ type: "close_listener", port: ANY_PORT });
  }

  routeStream(stream: ByteStream): void {
    const exact = this.#byPort.get(stream.local.port);
    const needsRequestHead = this.#byPort.size > 1 && (exact?.hasUpgradeHandler() ?? true);
    if (needsRequestHead) this.#routeByRequestHead(stream);
    else this.#acceptStream(stream, exact);
  }

  #acceptStream(stream: ByteStream, preferred: Listener | undefined): void {
    const [first] = this.#byPort.values();
    const listener = preferred ?? first;
    if (listener) listener.acceptStream(stream);
    else stream.reset();
  }

  /** An upgrade goes to a server that handles upgrades, and another request to one that does not. */
  #routeByRequestHead(stream: ByteStream): void {
    let received = Buffer.alloc(0);
    const closeStream = (): void => stream.close();
    const appendChunk = (chunk: Buffer): void => {
      received = Buffer.concat([received, chunk]);
      const headLength = received.indexOf("\r\n\r\n");
      if (headLength < 0) return;
      const head = received.toString("latin1", 0, headLength);
      const isUpgrade = /\r\nupgrade:/i.test(head);
      const url = isUpgrade ? head.split(" ", 2)[1] : undefined;
      const ports = [stream.local.port, ANY_PORT, ...this.#byPort.keys()];
      const listeners = ports.map((port) => this.#byPort.get(port));
      const [exact] = listeners;
      const isOwnRequest = !isUpgrade && exact && !exact.shouldUpgrade;
      const routed =
        listeners.find((listener) => listener?.hasUpgradeHandler(url) === isUpgrade) ??
        listeners.find((listener) => isUpgrade && listener?.hasUpgradeHandler());
      this.#acceptStream(stream, isOwnRequest ? exact : (routed ?? exact));
      stream.listener?.onData(received);
    };
    stream.listener = {
      onConnect: () => undefined,
      onDrain: () => undefined,
      onData: appendChunk,
      onEnd: closeStream,
      onError: closeStream,
    };
  }
}
