/** `node:http` and `node:https`: Node's own parser, server, client and agent on simulated sockets. */

import * as http from "node:http";

import { getActiveRealm } from "../active-realm.js";
import { guardHostSetting, guardNodeExport } from "../isolation/host-objects.js";
import { adoptClone } from "../web/language.js";
import { allowCallWithoutNew } from "./callable-class.js";
import { recordRequestHeaders, RequestTimeouts } from "./request-timeouts.js";
import { createServerClass } from "./server.js";
import { createConnectFunction, Socket, TLSSocket } from "./socket.js";

/** The fields of a socket that Node's server sets. */
interface HttpSocket extends Socket {
  parser?: object | null;
  _httpMessage?: object | null;
}

interface OutgoingInternals {
  sendDate: boolean;
  _header: string;
  _storeHeader: (this: OutgoingInternals, ...parameters: unknown[]) => void;
}

/** The exports of Node's `_http_common`. */
interface HttpCommon {
  freeParser: object;
  parsers: { list: object[] };
}

const GLOBAL_AGENT_OPTIONS = { keepAlive: true, scheduling: "lifo", timeout: 5000 } as const;

/** Node takes the `Date` header from the real clock, and caches it with a real timer. */
function patchDateHeader(): void {
  const prototype = http.OutgoingMessage.prototype as unknown as OutgoingInternals;
  const storeHeader = prototype._storeHeader;
  prototype._storeHeader = function (...parameters) {
    const { sendDate } = this;
    this.sendDate = false;
    storeHeader.apply(this, parameters);
    this.sendDate = sendDate;
    if (!sendDate || /\r\ndate:/i.test(this._header)) return;
    this._header = `${this._header.slice(0, -2)}Date: ${new Date().toUTCString()}\r\n\r\n`;
  };
}

/** Makes the headers of a message objects of the receiving node's realm, and notes their arrival. */
function patchHeaders(): void {
  const { prototype } = http.IncomingMessage;
  const addLines = Reflect.get(prototype, "_addHeaderLines") as (...lines: unknown[]) => void;
  Reflect.set(
    prototype,
    "_addHeaderLines",
    function (this: http.IncomingMessage, ...lines: unknown[]) {
      addLines.apply(this, lines);
      adoptClone(getActiveRealm().global, [this.headers, this.rawHeaders]);
      recordRequestHeaders(this);
    },
  );
}

/** Node reuses a parser with the properties that an engine has added, so each process has its own free list. */
function isolateParsers(): void {
  const { freeParser, parsers } = process.getBuiltinModule("_http_common") as HttpCommon;
  // Its module defines the callbacks that are properties of each parser.
  guardNodeExport(freeParser, "freeParser");
  guardHostSetting({
    // All processes would share an empty list that is the default value.
    getValue: () => (parsers.list.length > 0 ? parsers.list : undefined),
    setValue: (list) => (parsers.list = (list as object[] | undefined) ?? []),
  });
}

patchDateHeader();
patchHeaders();
isolateParsers();
guardNodeExport(http.ClientRequest, "http.ClientRequest");

/** Some versions of Node end it at the first byte of the next request, and others after its headers. */
function endKeepAliveTimeout(server: http.Server, socket: HttpSocket): void {
  const isAfterResponse = socket.parser && !socket._httpMessage && socket.bytesWritten > 0;
  if (isAfterResponse && server.keepAliveTimeout) socket.setTimeout(server.timeout || 0);
}

function createHttpServerClass(SocketClass: typeof Socket) {
  return class Server extends createServerClass(http.Server, SocketClass) {
    constructor(...parameters: unknown[]) {
      super(...parameters);
      const server = this as unknown as http.Server;
      const timeouts = new RequestTimeouts(server, this.sockets);
      this.on("connection", (socket: HttpSocket) => {
        timeouts.recordActivity(socket);
        socket.onReceive = () => {
          endKeepAliveTimeout(server, socket);
          timeouts.recordActivity(socket);
        };
      });
    }

    override close(onClose?: (error?: Error) => void): this {
      this.closeIdleConnections();
      return super.close(onClose);
    }

    /** An upgraded socket has no parser, and stays open. */
    closeAllConnections(): void {
      for (const socket of this.sockets as Set<HttpSocket>) if (socket.parser) socket.destroy();
    }

    closeIdleConnections(): void {
      for (const socket of this.sockets as Set<HttpSocket>) {
        if (socket.parser && !socket._httpMessage) socket.destroy();
      }
    }
  };
}

function createAgentClass(SocketClass: typeof Socket, protocol: string, defaultPort: number) {
  class Agent extends http.Agent {
    constructor(options?: http.AgentOptions) {
      super(options);
      Object.assign(this, { protocol, defaultPort });
    }
  }
  Object.assign(Agent.prototype, { createConnection: createConnectFunction(SocketClass) });
  return Agent;
}

const CLASSES = {
  http: { Server: createHttpServerClass(Socket), Agent: createAgentClass(Socket, "http:", 80) },
  https: {
    Server: createHttpServerClass(TLSSocket),
    Agent: createAgentClass(TLSSocket, "https:", 443),
  },
};

export const HttpServer = CLASSES.http.Server;

/** Returns the simulated exports of the module `name` for one node, which has its own global agent. */
export function createHttpExports(name: "http" | "https"): object {
  const { Server, Agent } = CLASSES[name];
  const globalAgent = new Agent(GLOBAL_AGENT_OPTIONS);
  class ClientRequest extends http.ClientRequest {
    /** The parameters are a URL, options or both, and a callback. */
    constructor(...parameters: unknown[]) {
      const [first] = parameters;
      const urls = typeof first === "string" || first instanceof URL ? parameters.splice(0, 1) : [];
      const given = parameters.find((parameter) => typeof parameter === "object");
      const callback = parameters.find((parameter) => typeof parameter === "function");
      const options = { ...given, _defaultAgent: globalAgent };
      super(...([...urls, options, callback] as unknown as [string]));
    }
  }
  const request = (...parameters: unknown[]) => new ClientRequest(...parameters);
  return {
    Agent: allowCallWithoutNew(Agent),
    Server: allowCallWithoutNew(Server),
    ...(name === "http" && { ClientRequest }),
    createServer: (...parameters: unknown[]) => new Server(...parameters),
    get: (...parameters: unknown[]) => request(...parameters).end(),
    globalAgent,
    request,
  };
}
