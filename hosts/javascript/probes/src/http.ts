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
import { Server as NetServer } from "node:net";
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
