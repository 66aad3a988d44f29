/** Prints the result of each probe on real Node, with servers on loopback ports of this process. */

import { once } from "node:events";
import { createServer, type IncomingMessage, type ServerResponse } from "node:http";
import type { AddressInfo } from "node:net";
import { buffer } from "node:stream/consumers";

import { PROBES } from "./all.js";
import { runProbes } from "./probe.js";
import { handleRequest, startWebSocketServers } from "./servers.js";

const ADDRESS = { host: "127.0.0.1", port: 0 };

async function answerRequest(incoming: IncomingMessage, outgoing: ServerResponse): Promise<void> {
  const content = await buffer(incoming);
  const init = {
    method: incoming.method,
    body: content.length > 0 ? new Uint8Array(content) : null,
  };
  const response = await handleRequest(new Request(`http://backend${incoming.url ?? ""}`, init));
  const body = await buffer(response.body ?? new Blob().stream());
  outgoing.writeHead(response.status, [...response.headers].flat()).end(body);
}

async function printResults(): Promise<void> {
  const httpServer = createServer((incoming, outgoing) => void answerRequest(incoming, outgoing));
  const servers = {
    http: httpServer.listen(ADDRESS),
    ...Object.fromEntries(startWebSocketServers(ADDRESS)),
  };
  await Promise.all(Object.values(servers).map((server) => once(server, "listening")));
  const lines = await runProbes(PROBES, (name) => {
    const { port } = servers[name as "http"].address() as AddressInfo;
    return `${ADDRESS.host}:${port}`;
  });
  process.stdout.write(`${lines.join("\n")}\n`, () => process.exit(0));
}

void printResults();
