/** Probes of `node:net`. */

import { once } from "node:events";
import { type AddressInfo, connect, createServer, Server, type Socket } from "node:net";
import { text } from "node:stream/consumers";

import type { Probes } from "./probe.js";

const LOOPBACK = "127.0.0.1";

/** Returns the port on which `server` then listens. */
export async function listenOnLoopback(server: Server): Promise<number> {
  await once(server.listen(0, LOOPBACK), "listening");
  return (server.address() as AddressInfo).port;
}

function connectToHost(host: string): Socket {
  const { hostname, port } = new URL(`http://${host}`);
  return connect(Number(port) || 80, hostname);
}

/** Returns the events of `socket` until it has closed. */
function recordUntilClose(socket: Socket): Promise<unknown[]> {
  const events: unknown[] = [socket.readyState];
  for (const type of ["connect", "ready", "end", "finish", "timeout"])
    socket.on(type, () => events.push(type));
  socket.on("error", (error: NodeJS.ErrnoException) => events.push(error.code)).resume();
  return new Promise((resolve) =>
    socket.on("close", (hadError) => resolve([...events, hadError, socket.readyState])),
  );
}

export const NET_PROBES: Probes = {
  async half_close() {
    const server = createServer({ allowHalfOpen: true }, (socket) => {
      let received = "";
      socket.on("data", (chunk) => (received += String(chunk)));
      socket.on("end", () => socket.end(received.toUpperCase()));
    });
    const socket = connect(await listenOnLoopback(server), LOOPBACK).end("request");
    const response = await text(socket);
    await once(server.close(), "close");
    return [response, socket.bytesWritten, socket.bytesRead, server.listening, server.address()];
  },
  async closed_by_server() {
    const port = await listenOnLoopback(createServer((socket) => socket.end()));
    return recordUntilClose(connect(port, LOOPBACK));
  },
  async destroyed_with_unread_data() {
    const server = createServer((socket) => socket.once("readable", () => socket.destroy()));
    const socket = connect(await listenOnLoopback(server), LOOPBACK, () => {
      // The first write fills the server's buffer, so it stops reading.
      socket.write(Buffer.alloc(66_000));
      socket.write("unread");
    });
    return recordUntilClose(socket);
  },
  async reset_by_server() {
    const server = createServer((socket) => socket.on("data", () => socket.resetAndDestroy()));
    const socket = connect(await listenOnLoopback(server), LOOPBACK);
    socket.write("request");
    return recordUntilClose(socket);
  },
  async port_in_use() {
    const port = await listenOnLoopback(createServer());
    const [error] = (await once(createServer().listen(port, LOOPBACK), "error")) as [
      NodeJS.ErrnoException,
    ];
    return [error.code, error.syscall];
  },
  async close_without_listen() {
    const error = await new Promise<NodeJS.ErrnoException | undefined>((done) =>
      new Server().close(done),
    );
    return error?.code;
  },
  idle_timeout(host) {
    const socket = connectToHost(host);
    socket.on("connect", () => socket.setTimeout(5, () => socket.destroy()));
    return recordUntilClose(socket);
  },
  async malformed_request(host) {
    const socket = connectToHost(host);
    socket.write("no request\r\n\r\n");
    return text(socket);
  },
  async pipelined_requests(host) {
    const socket = connectToHost(host);
    const formatRequest = (connection: string) =>
      `GET /json HTTP/1.1\r\nHost: a\r\nConnection: ${connection}\r\n\r\n`;
    socket.write(formatRequest("keep-alive") + formatRequest("close"));
    return (await text(socket)).split("\r\n").filter((line) => !line.startsWith("Date: "));
  },
  async backpressure(host) {
    const socket = connectToHost(host);
    await once(socket, "connect");
    socket.write(
      "PUT /echo HTTP/1.1\r\nHost: a\r\nConnection: close\r\nContent-Length: 20000000\r\n\r\n",
    );
    const hasRoom = socket.write(Buffer.alloc(20_000_000, "x"));
    await once(socket, "drain");
    return [hasRoom, (await text(socket)).split("\r\n\r\n")[1]?.length];
  },
};
