/** The `WebSocketServer` of the `ws` package. It receives the upgrades of every host and port. */

import { EventEmitter } from "node:events";

import type { Connection } from "../../node.js";
import { encodeFrame, FrameType, splitHead } from "./frame.js";
import type { Listener, Network } from "./network.js";
import {
  createNodeWebSocketClass,
  type NodeWebSocket,
  type SocketOptions,
} from "./node-websocket.js";
import { refuseEvents, refuseMethods, refuseOptions, refuseProperties } from "./refusals.js";
import type { UpgradeRequest } from "./socket-end.js";

const API = "`WebSocketServer`";
const UNAUTHORIZED_STATUS = 401;

/** The part of `http.IncomingMessage` that describes an upgrade. */
interface IncomingMessage {
  method: "GET";
  httpVersion: "1.1";
  url: string;
  headers: Record<string, string>;
  socket: object;
  connection: object;
}

interface ClientInfo {
  origin: string | undefined;
  secure: boolean;
  req: IncomingMessage;
}

interface ServerOptions extends SocketOptions {
  port?: number;
  path?: string | null;
  clientTracking?: boolean;
  handleProtocols?: (protocols: Set<string>, request: IncomingMessage) => string | false;
  verifyClient?: (
    info: ClientInfo,
    done?: (isAccepted: boolean, status?: number) => void,
  ) => unknown;
}

function createIncomingMessage(connection: Connection, upgrade: UpgradeRequest): IncomingMessage {
  const headers = Object.entries({
    connection: "Upgrade",
    upgrade: "websocket",
    ...upgrade.headers,
  });
  if (upgrade.protocols.length > 0) {
    headers.push(["sec-websocket-protocol", upgrade.protocols.join(",")]);
  }
  const socket = { remoteAddress: `client-${connection.peer}` };
  const request: IncomingMessage = {
    method: "GET",
    httpVersion: "1.1",
    url: upgrade.url,
    headers: Object.fromEntries(headers.map(([name, value]) => [name.toLowerCase(), value])),
    socket,
    connection: socket,
  };
  const streamMethods = ["on", "once", "destroy", "pause", "resume", "setTimeout"];
  refuseMethods("an upgrade request", request, streamMethods);
  refuseProperties("an upgrade request", request, ["rawHeaders", "headersDistinct"]);
  const socketMethods = ["address", "end", "write", "setKeepAlive", "setNoDelay"];
  refuseMethods("a TCP socket", socket, [...streamMethods, ...socketMethods]);
  refuseProperties("a TCP socket", socket, ["remotePort", "localAddress", "localPort"]);
  return request;
}

function createServerClass(network: Network, WebSocket: new (address: null) => NodeWebSocket) {
  const { runtime } = network;
  const openServers = new Set<{ options: ServerOptions }>();

  class WebSocketServer extends EventEmitter {
    readonly clients: Set<NodeWebSocket> | undefined;
    readonly #sockets = new Set<NodeWebSocket>();

    constructor(
      readonly options: ServerOptions = {},
      onListening?: () => void,
    ) {
      super();
      const refusedOptions = ["noServer", "perMessageDeflate", "skipUTF8Validation"];
      refuseOptions(API, options, refusedOptions);
      refuseOptions(
        API,
        { WebSocket: (Reflect.get(options, "WebSocket") ?? WebSocket) !== WebSocket },
        ["WebSocket"],
      );
      refuseEvents(API, this, ["headers"]);
      for (const { options: other } of openServers) {
        if (options.path && other.path && options.path !== other.path) continue;
        runtime.rejectUnsupported(
          `a second ${API} for the same paths`,
          "give each one its own `path`",
        );
      }
      if (options.clientTracking ?? true) this.clients = this.#sockets;
      openServers.add(this);
      network.listeners.add(this.#listen);
      if (onListening) this.once("listening", onListening);
      runtime.tasks.queueTask(() => void this.emit("listening"));
    }

    address(): object {
      return { address: "backend", family: "IPv4", port: this.options.port ?? 0 };
    }

    shouldHandle(request: { url: string }): boolean {
      return !this.options.path || this.options.path === request.url.split("?")[0];
    }

    /** Accepts no more connections. The `close` event follows when the open ones have ended. */
    close(onClose?: () => void): void {
      openServers.delete(this);
      network.listeners.delete(this.#listen);
      if (onClose) this.once("close", onClose);
      this.#emitCloseIfIdle();
    }

    #emitCloseIfIdle(): void {
      if (openServers.has(this) || this.#sockets.size > 0) return;
      runtime.tasks.queueTask(() => void this.emit("close"));
    }

    readonly #listen: Listener = (connection, frame) => {
      if (frame.type !== FrameType.upgrade) return false;
      const upgrade = splitHead(frame)[0] as UpgradeRequest;
      const request = createIncomingMessage(connection, upgrade);
      if (!this.shouldHandle(request)) return false;
      let isClosed = false;
      connection.onClose = () => (isClosed = true);
      const finishUpgrade = (isAccepted: unknown, status = UNAUTHORIZED_STATUS): void => {
        if (isAccepted && !isClosed) return this.#accept(connection, upgrade, request);
        connection.send(encodeFrame(FrameType.upgradeRefused, String(status)));
        connection.close();
      };
      const { verifyClient } = this.options;
      const info = { origin: request.headers.origin, secure: false, req: request };
      if (verifyClient?.length === 2) verifyClient(info, finishUpgrade);
      else finishUpgrade(!verifyClient || verifyClient(info));
      return true;
    };

    #accept(connection: Connection, { protocols }: UpgradeRequest, request: IncomingMessage): void {
      const { handleProtocols = () => protocols[0] } = this.options;
      const protocol = protocols.length > 0 && handleProtocols(new Set(protocols), request);
      const socket = new WebSocket(null);
      socket.acceptConnection(connection, protocol || "", this.options);
      this.#sockets.add(socket);
      socket.once("close", () => {
        this.#sockets.delete(socket);
        this.#emitCloseIfIdle();
      });
      this.emit("connection", socket, request);
    }
  }
  refuseMethods(API, WebSocketServer.prototype, ["handleUpgrade", "completeUpgrade"]);
  return WebSocketServer;
}

/** Returns the exports of the `ws` package for the node that owns `network`. */
export function createWsModule(network: Network): object {
  const WebSocket = createNodeWebSocketClass(network);
  const WebSocketServer = createServerClass(network, WebSocket);
  const exports = { WebSocket, WebSocketServer, Server: WebSocketServer };
  refuseMethods("ws", WebSocket, ["createWebSocketStream", "Receiver", "Sender"]);
  return Object.assign(WebSocket, exports);
}
