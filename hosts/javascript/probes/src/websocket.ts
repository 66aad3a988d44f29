/** Probes of the global `WebSocket` and of the `ws` package. */

import { once } from "node:events";

import NodeWebSocket, { type ClientOptions } from "ws";

import { captureOutcome, type FindHost, type Probes, type ServerName } from "./probe.js";

function createSocket(findHost: FindHost, server: ServerName, options?: ClientOptions) {
  return new NodeWebSocket(`ws://${findHost(server)}/${server}`, options);
}

async function openSocket(...parameters: Parameters<typeof createSocket>): Promise<NodeWebSocket> {
  const socket = createSocket(...parameters);
  await once(socket, "open");
  return socket;
}

async function openBrowserSocket(findHost: FindHost): Promise<WebSocket> {
  const socket = new WebSocket(`ws://${findHost("echo")}/echo`);
  await once(socket, "open");
  return socket;
}

/** Returns the events of `socket` from `action` until it has closed. */
function recordUntilClose(
  socket: NodeWebSocket,
  action: (socket: NodeWebSocket) => void = () => undefined,
) {
  const events: string[] = [];
  socket.on("message", (data: Buffer) => events.push(`message ${String(data)}`));
  socket.on("pong", () => events.push("pong"));
  socket.on("error", (error) => events.push(`${error.name}: ${error.message}`));
  action(socket);
  return new Promise((resolve) => socket.on("close", (code) => resolve([...events, code])));
}

export const WEBSOCKET_PROBES: Probes = {
  async browser_arguments(findHost) {
    const socket = await openBrowserSocket(findHost);
    return Promise.all([
      captureOutcome(() => socket.close(2999)),
      captureOutcome(() => socket.close(3000, "ä".repeat(62))),
      captureOutcome(() => new WebSocket(`ws://${findHost("echo")}/echo#fragment`)),
      captureOutcome(() => socket.readyState),
    ]);
  },
  async browser_listeners(findHost) {
    const socket = await openBrowserSocket(findHost);
    const calls: string[] = [];
    const controller = new AbortController();
    socket.addEventListener("message", () => calls.push("first"), { once: true });
    socket.onmessage = (event) => calls.push(`handler ${String(event instanceof Event)}`);
    socket.addEventListener("message", () => calls.push("last"), { signal: controller.signal });
    for (const text of ["one", "two"]) {
      socket.send(text);
      await once(socket, "message");
      controller.abort();
    }
    return calls;
  },
  async browser_payloads(findHost) {
    const socket = await openBrowserSocket(findHost);
    const results: unknown[] = [];
    for (const data of [new Blob(["blob"]), 12, new Uint8Array([65])]) {
      socket.send(data as never);
      if (data instanceof Uint8Array) results.push(socket.bufferedAmount);
      const [event] = (await once(socket, "message")) as [MessageEvent<Blob | string>];
      results.push(typeof event.data === "string" ? event.data : [await event.data.text()]);
    }
    return [...results, socket.bufferedAmount];
  },
  server_max_payload: async (findHost) =>
    recordUntilClose(await openSocket(findHost, "limited"), (socket) => {
      socket.send("12345678");
      socket.once("message", () => socket.send("123456789"));
    }),
  client_max_payload: async (findHost) =>
    recordUntilClose(await openSocket(findHost, "echo", { maxPayload: 2 }), (socket) =>
      socket.send("123"),
    ),
  invalid_text: async (findHost) =>
    recordUntilClose(await openSocket(findHost, "echo"), (socket) =>
      socket.send(Buffer.from([0xff]), { binary: false }),
    ),
  async auto_pong(findHost) {
    const pingServer = async (server: ServerName) =>
      recordUntilClose(await openSocket(findHost, server), (socket) =>
        socket.ping(() => socket.close()),
      );
    return [await pingServer("echo"), await pingServer("silent")];
  },
  dropped_connection: async (findHost) =>
    recordUntilClose(await openSocket(findHost, "echo"), (socket) => socket.send("drop")),
  credentials: async (findHost) =>
    recordUntilClose(
      await openSocket(findHost, "echo", { auth: "name:word" } as ClientOptions),
      (socket) => {
        socket.send("whoami");
        socket.send(7);
        socket.once("message", () => socket.send("drop"));
      },
    ),
  failed_handshakes: (findHost) =>
    Promise.all([
      recordUntilClose(createSocket(findHost, "refusing", { origin: "https://example.test" })),
      recordUntilClose(createSocket(findHost, "refusing", { handshakeTimeout: 5 })),
      recordUntilClose(new NodeWebSocket(`ws://${findHost("echo")}/other`)),
      recordUntilClose(new NodeWebSocket(`ws://${findHost("echo")}/echo`, "unknown")),
      recordUntilClose(createSocket(findHost, "echo"), (socket) => socket.close()),
      recordUntilClose(createSocket(findHost, "echo"), (socket) => socket.terminate()),
    ]),
  async calls_in_each_state(findHost) {
    const socket = createSocket(findHost, "echo");
    const outcomes = [() => socket.send("a"), () => socket.ping()].map(captureOutcome);
    await once(socket, "open");
    outcomes.push(captureOutcome(() => socket.ping("a".repeat(126))));
    await recordUntilClose(socket, () => socket.close(4000));
    outcomes.push(
      new Promise((resolve) => socket.send("late", (error) => resolve(error?.message))),
    );
    const other = await openSocket(findHost, "echo");
    return [await Promise.all(outcomes), await captureOutcome(() => other.close(1005))];
  },
  async binary_types(findHost) {
    const socket = await openSocket(findHost, "echo");
    const results: unknown[] = [];
    for (const type of ["nodebuffer", "arraybuffer", "fragments"] as const) {
      socket.binaryType = type;
      socket.send(new Uint8Array(5));
      const [data] = (await once(socket, "message")) as [object];
      results.push(data.constructor.name, Buffer.isBuffer(data) && data.buffer.byteLength > 5);
    }
    return results;
  },
};
