/** Probes of the `ws` package. */

import { once } from "node:events";

import NodeWebSocket, { type ClientOptions } from "ws";

import { captureOutcome, type Probes } from "./probe.js";

function createSocket(host: string, server: string, options?: ClientOptions) {
  return new NodeWebSocket(`ws://${host}/${server}`, options);
}

async function openSocket(...parameters: Parameters<typeof createSocket>): Promise<NodeWebSocket> {
  const socket = createSocket(...parameters);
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

export const WS_PROBES: Probes = {
  server_max_payload: async (host) =>
    recordUntilClose(await openSocket(host, "limited"), (socket) => {
      socket.send("12345678");
      socket.once("message", () => socket.send("123456789"));
    }),
  client_max_payload: async (host) =>
    recordUntilClose(await openSocket(host, "echo", { maxPayload: 2 }), (socket) =>
      socket.send("123"),
    ),
  invalid_text: async (host) =>
    recordUntilClose(await openSocket(host, "echo"), (socket) =>
      socket.send(Buffer.from([0xff]), { binary: false }),
    ),
  async auto_pong(host) {
    const pingServer = async (server: string) =>
      recordUntilClose(await openSocket(host, server), (socket) =>
        socket.ping(() => socket.close()),
      );
    return [await pingServer("echo"), await pingServer("silent")];
  },
  dropped_connection: async (host) =>
    recordUntilClose(await openSocket(host, "echo"), (socket) => socket.send("drop")),
  credentials: async (host) =>
    recordUntilClose(
      await openSocket(host, "echo", { auth: "name:word" } as ClientOptions),
      (socket) => {
        socket.send("whoami");
        socket.send(7);
        socket.once("message", () => socket.send("drop"));
      },
    ),
  failed_handshakes: (host) =>
    Promise.all([
      recordUntilClose(createSocket(host, "refusing", { origin: "https://example.test" })),
      recordUntilClose(createSocket(host, "refusing", { handshakeTimeout: 5 })),
      recordUntilClose(new NodeWebSocket(`ws://${host}/other`)),
      recordUntilClose(new NodeWebSocket(`ws://${host}/echo`, "unknown")),
      recordUntilClose(createSocket(host, "echo"), (socket) => socket.close()),
      recordUntilClose(createSocket(host, "echo"), (socket) => socket.terminate()),
    ]),
  async calls_in_each_state(host) {
    const socket = createSocket(host, "echo");
    const outcomes = [() => socket.send("a"), () => socket.ping()].map(captureOutcome);
    await once(socket, "open");
    outcomes.push(captureOutcome(() => socket.ping("a".repeat(126))));
    await recordUntilClose(socket, () => socket.close(4000));
    outcomes.push(
      new Promise((resolve) => socket.send("late", (error) => resolve(error?.message))),
    );
    const other = await openSocket(host, "echo");
    return [await Promise.all(outcomes), await captureOutcome(() => other.close(1005))];
  },
  async compressed_messages(host) {
    const socket = await openSocket(host, "compressing", { perMessageDeflate: { threshold: 0 } });
    const results: unknown[] = [socket.extensions];
    for (const text of ["a".repeat(100_000), "b", "b"]) {
      socket.send(text);
      results.push(String((await once(socket, "message"))[0]) === text);
    }
    return results;
  },
  async fragments(host) {
    const socket = await openSocket(host, "echo");
    socket.send("first ", { fin: false });
    socket.send("second");
    return String((await once(socket, "message"))[0]);
  },
  async binary_types(host) {
    const socket = await openSocket(host, "echo");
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
