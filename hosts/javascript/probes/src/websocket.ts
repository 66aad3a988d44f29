/** Probes of the global `WebSocket`. */

import { captureOutcome, type Probes, waitForEvent } from "./probe.js";

async function openSocket(host: string): Promise<WebSocket> {
  const socket = new WebSocket(`ws://${host}/echo`);
  await waitForEvent(socket, "open");
  return socket;
}

/** Returns the events of `socket` from `action` until it has closed. */
async function recordUntilClose(socket: WebSocket, action?: (socket: WebSocket) => void) {
  const events: string[] = [];
  for (const type of ["open", "message", "error"]) {
    socket.addEventListener(type, () => events.push(`${type} ${socket.readyState}`));
  }
  action?.(socket);
  const { code, reason, wasClean } = await waitForEvent<CloseEvent>(socket, "close");
  return [events, code, reason, wasClean];
}

export const WEBSOCKET_PROBES: Probes = {
  websocket_headers(host) {
    const options = { headers: { authorization: "secret" } };
    async function readAuthorization(...parameters: unknown[]): Promise<unknown> {
      const socket = Reflect.construct(WebSocket, [
        `ws://${host}/echo`,
        ...parameters,
      ]) as WebSocket;
      await waitForEvent(socket, "open");
      socket.send("whoami");
      const { data } = await waitForEvent<MessageEvent<string>>(socket, "message");
      socket.close();
      return data;
    }
    // React Native takes the options as the third argument, and the platform `node` stands for it too.
    const cases = "document" in globalThis ? [[options], [[], options]] : [[options]];
    return Promise.all(
      cases.map((parameters) => captureOutcome(() => readAuthorization(...parameters))),
    );
  },
  async socket_arguments(host) {
    const socket = await openSocket(host);
    return Promise.all([
      captureOutcome(() => socket.close(2999)),
      captureOutcome(() => socket.close(3000, "ä".repeat(62))),
      captureOutcome(() => new WebSocket(`ws://${host}/echo#fragment`)),
      captureOutcome(() => socket.readyState),
    ]);
  },
  async socket_listeners(host) {
    const socket = await openSocket(host);
    const calls: string[] = [];
    const controller = new AbortController();
    socket.addEventListener("message", () => calls.push("first"), { once: true });
    socket.onmessage = (event) => calls.push(`handler ${String(event instanceof Event)}`);
    socket.addEventListener("message", () => calls.push("last"), { signal: controller.signal });
    for (const text of ["one", "two"]) {
      socket.send(text);
      await waitForEvent(socket, "message");
      controller.abort();
    }
    return calls;
  },
  async socket_payloads(host) {
    const socket = await openSocket(host);
    const results: unknown[] = [];
    for (const data of [new Blob(["blob"]), 12, new Uint8Array([65])]) {
      socket.send(data as never);
      if (data instanceof Uint8Array) results.push(socket.bufferedAmount);
      const event = await waitForEvent<MessageEvent<Blob | string>>(socket, "message");
      results.push(typeof event.data === "string" ? event.data : [await event.data.text()]);
    }
    return [...results, socket.bufferedAmount];
  },
  async socket_close_handshake(host) {
    return [
      await recordUntilClose(await openSocket(host), (socket) => socket.close(3001, "done")),
      await recordUntilClose(await openSocket(host), (socket) => socket.close()),
      await recordUntilClose(await openSocket(host), (socket) => socket.send("close")),
    ];
  },
  async socket_protocol(host) {
    const socket = new WebSocket(`ws://${host}/echo`, ["unknown", "known"]);
    await waitForEvent(socket, "open");
    return [socket.protocol, new URL(socket.url).pathname];
  },
  async socket_large_message(host) {
    const socket = await openSocket(host);
    socket.binaryType = "arraybuffer";
    socket.send(new Uint8Array(1_000_000).fill(7));
    const { data } = await waitForEvent<MessageEvent<ArrayBuffer>>(socket, "message");
    return new Uint8Array(data).filter((byte) => byte === 7).length;
  },
};

/** The events of a failure differ between the versions of Node, so only a browser is the reference. */
export const WEBSOCKET_FAILURE_PROBES: Probes = {
  socket_dropped: async (host) =>
    recordUntilClose(await openSocket(host), (socket) => socket.send("drop")),
  socket_refused: (host) => recordUntilClose(new WebSocket(`ws://${host}/other`)),
  socket_closed_while_connecting: (host) =>
    recordUntilClose(new WebSocket(`ws://${host}/echo`), (socket) => socket.close()),
  socket_without_protocol: (host) =>
    recordUntilClose(new WebSocket(`ws://${host}/echo`, "unknown")),
};
