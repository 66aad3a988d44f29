/** The server that the network probes talk to. */

import { createServer, type IncomingMessage, type Server, type ServerResponse } from "node:http";
import { text } from "node:stream/consumers";
import { constants, createGzip, gzipSync } from "node:zlib";

import { type ServerOptions, type WebSocket, WebSocketServer } from "ws";

/** `parameter` is the second segment of the path. */
type Route = (request: IncomingMessage, response: ServerResponse, parameter: string) => unknown;

const COOKIES: Partial<Record<string, string[]>> = {
  set: ["session=1; Path=/", "stored=2; Max-Age=600; HttpOnly", "elsewhere=3; Path=/other"],
  expire: ["stored=; Max-Age=0"],
};
const EVENT_STREAM_HEADERS = { "content-type": "text/event-stream" };
const RAW_RESPONSES: Partial<Record<string, string>> = {
  "until-close": "HTTP/1.1 200 OK\r\nconnection: close\r\n\r\nbody",
  interim:
    "HTTP/1.1 103 Early Hints\r\n\r\nHTTP/1.1 200 OK\r\nconnection: close\r\ncontent-length: 1\r\n\r\na",
  trailers:
    "HTTP/1.1 200 OK\r\nconnection: close\r\ntransfer-encoding: chunked\r\n\r\n1;a=b\r\na\r\n0\r\nsum: 1\r\n\r\n",
  "invalid-chunk": "HTTP/1.1 200 OK\r\ntransfer-encoding: chunked\r\n\r\nxyz\r\n",
  "two-lengths": "HTTP/1.1 200 OK\r\ncontent-length: 1\r\ncontent-length: 2\r\n\r\nab",
};
const requestCounts = new Map<string, number>();

/** By the first segment of the path. */
export const ROUTES: Partial<Record<string, Route>> = {
  echo: async (request, response) => response.end(`${request.method ?? ""} ${await text(request)}`),
  caching: ({ headers }, response) =>
    response.end([headers["cache-control"], headers.pragma].join()),
  "large-header": (_, response) => response.setHeader("padding", "a".repeat(20_000)).end(),
  discard: (request, response) => request.resume().on("end", () => response.end()),
  empty: (_, response) => response.end(),
  json: (_, response) => response.setHeader("content-type", "application/json").end('{"key":[1]}'),
  loop: (_, response) => response.writeHead(302, { location: "/loop" }).end(),
  async redirect(request, response, status) {
    await text(request);
    response.writeHead(Number(status), { location: "/echo", "cache-control": "no-store" }).end();
  },
  gzip: (_, response) => response.setHeader("content-encoding", "gzip").end(gzipSync("compressed")),
  "endless-gzip"(_, response) {
    const encoder = createGzip({ flush: constants.Z_SYNC_FLUSH });
    const headers = { "content-encoding": "gzip", "content-type": "application/json" };
    encoder.pipe(response.writeHead(200, headers));
    encoder.write("first");
  },
  cookie: (request, response, action) =>
    response.setHeader("set-cookie", COOKIES[action] ?? []).end(request.headers.cookie),
  drop: (request) => request.socket.destroy(),
  truncated: (request, response) =>
    response.writeHead(200, { "content-length": 9 }).write("part", () => request.socket.end()),
  raw: (request, _, name) => request.socket.end(RAW_RESPONSES[name] ?? ""),
  async "fail-once"(request, response, failure) {
    await text(request);
    const requestCount = (requestCounts.get(failure) ?? 0) + 1;
    requestCounts.set(failure, requestCount);
    if (requestCount > 1) response.end(`request ${requestCount}`);
    else if (failure === "reset") request.socket.resetAndDestroy();
    else request.socket.destroy();
  },
  never: () => undefined,
  "events-without-data"(request, response) {
    if (request.headers["last-event-id"] === "3") return response.writeHead(204).end();
    return response.writeHead(200, EVENT_STREAM_HEADERS).end("retry: 5\ndata: a\r\rid: 3\r\r");
  },
  events(request, response) {
    const lastId = request.headers["last-event-id"];
    if (lastId === "8") return response.writeHead(204).end();
    response.writeHead(200, EVENT_STREAM_HEADERS);
    if (lastId) return response.end(`data: after ${String(lastId)}\nid: 8\n\n`);
    response.write("retry: 5\n: comment\ndata: one\r");
    return response.end("\ndata:two\n\nevent: named\nid: 7\ndata\n\ndata: incomplete\n");
  },
};

const SOCKET_OPTIONS: Record<string, ServerOptions> = {
  "/echo": { handleProtocols: (protocols) => (protocols.has("known") ? "known" : false) },
  "/compressing": { perMessageDeflate: { threshold: 0 } },
  "/limited": { maxPayload: 8, clientTracking: false },
  "/silent": { autoPong: false },
  "/refusing": { verifyClient: ({ origin }, done) => (origin ? done(false, 403) : undefined) },
};

function echoMessages(socket: WebSocket, request: IncomingMessage): void {
  socket.on("error", () => undefined);
  socket.on("message", (data: Buffer, isBinary) => {
    if (String(data) === "drop") socket.terminate();
    else if (String(data) === "close") socket.close(4001, "as requested");
    else if (String(data) === "whoami") socket.send(String(request.headers.authorization));
    else socket.send(data, { binary: isBinary });
  });
}

export function createProbeServer(): Server {
  // On a slow machine, the default timeout could close a connection just as a client reuses it.
  const server = createServer({ keepAliveTimeout: 3_600_000 }, (request, response) => {
    const [, name = "", parameter = ""] = request.url?.split("/") ?? [];
    const route = ROUTES[name];
    if (route) route(request, response, parameter);
    else response.writeHead(404).end("missing");
  });
  return server.on("upgrade", (request, socket, head) => {
    const path = request.url && request.url in SOCKET_OPTIONS ? request.url : "/echo";
    const options = { ...SOCKET_OPTIONS[path], path, noServer: true };
    new WebSocketServer(options).handleUpgrade(request, socket, head, echoMessages);
  });
}
