/** Probes of `node:http`. */

import { once } from "node:events";
import {
  Agent,
  type ClientRequest,
  createServer,
  get,
  type IncomingMessage,
  request,
  Server,
} from "node:http";
import { connect, Server as NetServer } from "node:net";
import { text } from "node:stream/consumers";

import { listenOnLoopback } from "./net.js";
import type { Probes } from "./probe.js";

async function describeResponse(outgoing: ClientRequest): Promise<unknown> {
  try {
    const [response] = (await once(outgoing, "response")) as [IncomingMessage];
    return [response.statusCode, await text(response), outgoing.reusedSocket];
  } catch (error) {
    return (error as NodeJS.ErrnoException).code;
  }
}

export const HTTP_PROBES: Probes = {
  async keep_alive_agent(host) {
    const agent = new Agent({ keepAlive: true, maxSockets: 1 });
    const first = await describeResponse(get(`http://${host}/json`, { agent }));
    await new Promise(setImmediate);
    return [first, await describeResponse(get(new URL(`http://${host}/missing`), { agent }))];
  },
  async request_timeouts() {
    const options = { headersTimeout: 100, requestTimeout: 200, connectionsCheckingInterval: 50 };
    const server = createServer(options, (incoming) => incoming.resume());
    const port = await listenOnLoopback(server);
    const head = "POST / HTTP/1.1\r\nhost: a\r\nconnection: close\r\ncontent-length: 1\r\n";
    const responses = await Promise.all(
      ["", head, `${head}\r\n`].map((data) => {
        const socket = connect(port, "127.0.0.1");
        socket.write(data);
        return text(socket);
      }),
    );
    server.close();
    return responses.map((response) => response.split("\r\n")[0]);
  },
  chunked_request(host) {
    const outgoing = request(`http://${host}/echo`, { method: "POST", agent: false });
    outgoing.write("first ");
    return describeResponse(outgoing.end("second"));
  },
  async failed_requests(host) {
    const signal = AbortSignal.timeout(5);
    return [
      await describeResponse(get(`http://${host}/never`, { agent: false, signal })),
      await describeResponse(get(`http://${host}/drop`, { agent: false })),
      await describeResponse(get(`http://${host}/truncated`, { agent: false })),
    ];
  },
  async request_timeout(host) {
    const outgoing = get(`http://${host}/never`, { agent: false, timeout: 5 });
    await once(outgoing, "timeout");
    return describeResponse(outgoing.destroy());
  },
  async server_close() {
    const server = createServer((_, response) => response.end("body"));
    const port = await listenOnLoopback(server);
    const result = await describeResponse(get({ host: "127.0.0.1", port }));
    await once(server.close(), "close");
    return result;
  },
  async aborted_request() {
    const server = createServer();
    const outgoing = get({ host: "127.0.0.1", port: await listenOnLoopback(server) });
    const [, response] = (await once(server, "request")) as [unknown, NodeJS.WritableStream];
    outgoing.on("error", () => undefined).destroy();
    await once(response, "close");
    return Reflect.get(response, "writableFinished") as unknown;
  },
  server_classes() {
    const server = Reflect.apply(Server, undefined, []) as unknown;
    return [
      server instanceof Server,
      server instanceof NetServer,
      new NetServer() instanceof Server,
    ];
  },
};
