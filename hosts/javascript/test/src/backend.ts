/** The servers that network.ts talks to. */

import { setTimeout as sleep } from "node:timers/promises";

import type { BackendNode } from "syncsim";
import { WebSocketServer } from "ws";

function createSlowStream(): ReadableStream<Uint8Array> {
  return new ReadableStream({
    async start(controller) {
      for (const text of ["first", "second"]) {
        controller.enqueue(new TextEncoder().encode(text));
        await sleep(5000);
      }
      controller.close();
    },
  });
}

export function startBackend(node: BackendNode): void {
  let abortCount = 0;
  node.serveHttp(async (request) => {
    const { pathname, search } = new URL(request.url);
    if (pathname === "/stream") return new Response(createSlowStream());
    if (pathname === "/empty") return new Response(null, { status: 204 });
    if (pathname === "/abort-count") return Response.json(abortCount);
    if (pathname === "/never") {
      request.signal.addEventListener("abort", () => abortCount++);
      return new Promise<Response>(() => undefined);
    }
    const body: unknown = await request.json();
    const token = request.headers.get("x-token");
    const echo = { method: request.method, search, token, body };
    return Response.json(echo, { status: 409, headers: { "retry-after": "3" } });
  });

  const server = new WebSocketServer({
    path: "/echo",
    verifyClient: ({ req }: { req: { url?: string } }) => !req.url?.includes("denied"),
  });
  server.on("connection", (socket, request) => {
    socket.send(`${request.url ?? ""} ${String(request.headers.authorization)}`);
    socket.on("message", (data: Buffer, isBinary) => {
      if (data.toString() === "close") socket.close(4001, "as requested");
      else if (data.toString() === "terminate") socket.terminate();
      else socket.send(data, { binary: isBinary });
    });
  });
}
