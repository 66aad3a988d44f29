/** Node's own server classes, listening on the simulated network. */

import type { Server as NodeServer } from "node:net";
import { constants } from "node:os";

import { getActiveRealm } from "../active-realm.js";
import type { ByteStream } from "../network/byte-stream.js";
import type { Listener } from "../network/listeners.js";
import { parseAddressArguments, type Socket, type SocketOptions } from "./socket.js";
import { createNodeError, createSystemError } from "./system-error.js";

/** The fields that Node's constructor takes from its options. */
interface ServerFields extends Omit<
  NodeServer,
  "listen" | "close" | "address" | "listening" | "getConnections"
> {
  allowHalfOpen?: boolean;
  keepAlive?: boolean;
  /** In seconds. */
  keepAliveInitialDelay?: number;
  shouldUpgrade?: Listener["shouldUpgrade"];
}

export interface SimulatedServer extends ServerFields, Listener {
  readonly sockets: Set<Socket>;
  close(onClose?: (error?: Error) => void): this;
}

export type ServerClass = new (...parameters: unknown[]) => SimulatedServer;

/** Returns a subclass of `Base`, which is `net.Server` or `http.Server`, with sockets of `SocketClass`. */
export function createServerClass(Base: object, SocketClass: typeof Socket): ServerClass {
  class Server extends (Base as new (...parameters: unknown[]) => ServerFields) {
    readonly #realm = getActiveRealm();
    readonly #sockets = new Set<Socket>();
    #address: { address: string; family: string; port: number } | null = null;
    #isClosing = false;

    constructor(...parameters: unknown[]) {
      super(...parameters);
      // The listener of `http.Server` starts a real timer.
      this.removeAllListeners("listening");
    }

    get sockets(): Set<Socket> {
      return this.#sockets;
    }

    get listening(): boolean {
      return this.#address !== null;
    }

    address(): object | null {
      return this.#address && { ...this.#address };
    }

    listen(...parameters: unknown[]): this {
      const { network, runtime } = this.#realm;
      const [options, onListening] = parseAddressArguments<SocketOptions>(parameters);
      if (options.path) runtime.rejectUnsupported("a Unix socket", "listen on a port");
      if (this.listening) {
        const message = "Listen method has been called more than once without closing.";
        throw createNodeError("ERR_SERVER_ALREADY_LISTEN", message);
      }
      if (onListening) this.once("listening", onListening);
      options.signal?.addEventListener("abort", () => this.close());
      const port = Number(options.port) || network.allocatePort();
      const address = options.host === "localhost" ? "127.0.0.1" : (options.host ?? "::");
      if (network.listeners.hasPort(port)) {
        const formatMessage = (code: string, description: string) =>
          `listen ${code}: ${description} ${address}:${port}`;
        const { EADDRINUSE } = constants.errno;
        const error = createSystemError(EADDRINUSE, "listen", formatMessage, { address, port });
        process.nextTick(() => this.emit("error", error));
        return this;
      }
      this.#address = { address, family: address.includes(":") ? "IPv6" : "IPv4", port };
      network.listeners.addListener(port, this);
      process.nextTick(() => this.listening && this.emit("listening"));
      return this;
    }

    /** Accepts no more streams. The `close` event follows when the open ones have ended. */
    close(onClose?: (error?: Error) => void): this {
      const error = this.listening
        ? undefined
        : createNodeError("ERR_SERVER_NOT_RUNNING", "Server is not running.");
      if (onClose) this.once("close", () => onClose(error));
      if (this.#address) this.#realm.network.listeners.removeListener(this.#address.port);
      this.#address = null;
      this.#isClosing = true;
      this.#emitCloseIfIdle();
      return this;
    }

    getConnections(callback: (error: null, count: number) => void): this {
      process.nextTick(callback, null, this.#sockets.size);
      return this;
    }

    hasUpgradeHandler(url?: string): boolean {
      const isHandled = url === undefined || (this.shouldUpgrade?.({ url }) ?? true);
      return isHandled && this.listenerCount("upgrade") > 0;
    }

    acceptStream(stream: ByteStream): void {
      if (this.#sockets.size >= this.maxConnections) return stream.close();
      const { allowHalfOpen, keepAlive, keepAliveInitialDelay = 0 } = this;
      const socket = new SocketClass({ allowHalfOpen });
      socket.attachStream(stream);
      socket.setKeepAlive(keepAlive, keepAliveInitialDelay * 1000);
      this.#sockets.add(Object.assign(socket, { server: this }));
      socket.once("close", () => {
        this.#sockets.delete(socket);
        this.#emitCloseIfIdle();
      });
      this.emit("connection", socket);
      if ("encrypted" in socket) this.emit("secureConnection", socket);
    }

    #emitCloseIfIdle(): void {
      if (!this.#isClosing || this.#sockets.size > 0) return;
      this.#isClosing = false;
      process.nextTick(() => this.emit("close"));
    }
  }
  return Server;
}
