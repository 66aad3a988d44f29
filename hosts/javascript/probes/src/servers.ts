/** The servers that the network probes talk to. */

import { gzipSync } from "node:zlib";

import { type ServerOptions, WebSocketServer } from "ws";

import type { ServerName } from "./probe.js";

export async function handleRequest(request: Request): Promise<Response> {
  const [, path, parameter] = new URL(request.url).pathname.split("/");
  if (path === "loop") return new Response(null, { status: 302, headers: { location: "/loop" } });
  if (path === "redirect") {
    return new Response(null, { status: Number(parameter), headers: { location: "/echo" } });
  }
  if (path === "gzip") {
    const body = new Uint8Array(gzipSync("compressed"));
    return new Response(body, { headers: { "content-encoding": "gzip" } });
  }
  if (path === "empty") return new Response(null);
  return new Response(`${request.method} ${await request.text()}`);
}

const SERVER_OPTIONS: Record<Exclude<ServerName, "http">, ServerOptions> = {
  echo: { handleProtocols: (protocols) => (protocols.has("known") ? "known" : false) },
  limited: { maxPayload: 8, clientTracking: false },
  silent: { autoPong: false },
  refusing: { verifyClient: ({ origin }, done) => (origin ? done(false, 403) : undefined) },
};

/** Each server has the path of its name, and listens at `address`. */
export function startWebSocketServers(address: ServerOptions): [string, WebSocketServer][] {
  return Object.entries(SERVER_OPTIONS).map(([name, options]) => {
    const server = new WebSocketServer({ ...address, ...options, path: `/${name}` });
    server.on("connection", (socket, request) => {
      socket.on("error", () => undefined);
      socket.on("message", (data: Buffer, isBinary) => {
        if (String(data) === "drop") socket.terminate();
        else if (String(data) === "whoami") socket.send(String(request.headers.authorization));
        else socket.send(data, { binary: isBinary });
      });
    });
    return [name, server];
  });
}
