/** The `WebSocketServer` of the `ws` package. It receives the upgrades of every host and port. */

import { EventEmitter } from "node:events";

import type { Connection } from "../../node.js";
import { encodeFrame, FrameType, splitHead } from "./frame.js";
import type { Listener, Network } from "./network.js";
import { type UpgradeRequest, WebSocketEnd } from "./websocket.js";

/** The part of `http.IncomingMessage` that describes an upgrade. */
interface IncomingMessage {
  method: "GET";
  url: string;
  headers: Record<string, string>;
  socket: { remoteAddress: string };
}

interface ServerOptions {
  port?: number;
  path?: string;
  handleProtocols?: (protocols: Set<string>, request: IncomingMessage) => string | false;
  verifyClient?: (info: { req: IncomingMessage }, done?: (isAccepted: boolean) => void) => unknown;
}

function createIncomingMessage(connection: Connection, upgrade: UpgradeRequest): IncomingMessage {
  const headers = Object.entries(upgrade.headers);
  if (upgrade.protocols.length > 0) {
    headers.push(["sec-websocket-protocol", upgrade.protocols.join(",")]);
  }
  return {
    method: "GET",
    url: upgrade.url,
    headers: Object.fromEntries(headers.map(([name, value]) => [name.toLowerCase(), value])),
    socket: { remoteAddress: `client-${connection.peer}` },
  };
}

export function createWebSocketServerClass(network: Network): object {
  return class WebSocketServer extends EventEmitter {
    readonly clients = new Set<WebSocketEnd>();

    constructor(
      readonly options: ServerOptions = {},
      onListening?: () => void,
    ) {
      super();
      network.listeners.add(this.#listen);
      if (onListening) this.once("listening", onListening);
      network.runtime.queueTask(() => void this.emit("listening"));
    }

    address(): object {
      return { address: "backend", family: "IPv4", port: this.options.port ?? 0 };
    }

    close(onClose?: () => void): void {
      network.listeners.delete(this.#listen);
      if (onClose) this.once("close", onClose);
      network.runtime.queueTask(() => void this.emit("close"));
    }

    readonly #listen: Listener = (connection, frame) => {
      if (frame.type !== FrameType.upgrade) return false;
      const upgrade = splitHead(frame)[0] as UpgradeRequest;
      const { path, verifyClient } = this.options;
      if (path !== undefined && path !== upgrade.url.split("?")[0]) return false;
      const request = createIncomingMessage(connection, upgrade);
      let isClosed = false;
      connection.onClose = () => (isClosed = true);
      const finishUpgrade = (isAccepted: unknown): void => {
        if (isAccepted && !isClosed) this.#accept(connection, upgrade, request);
        else connection.close();
      };
      if (verifyClient?.length === 2) verifyClient({ req: request }, finishUpgrade);
      else finishUpgrade(!verifyClient || verifyClient({ req: request }));
      return true;
    };

    #accept(connection: Connection, { protocols }: UpgradeRequest, request: IncomingMessage): void {
      const socket = new WebSocketEnd(connection, "ws", request.url);
      if (protocols[0] !== undefined) {
        const selected =
          this.options.handleProtocols?.(new Set(protocols), request) ?? protocols[0];
        socket.protocol = selected || "";
      }
      socket.readyState = 1;
      connection.send(encodeFrame(FrameType.upgradeAccepted, socket.protocol));
      this.clients.add(socket);
      socket.once("close", () => this.clients.delete(socket));
      this.emit("connection", socket, request);
    }
  };
}
