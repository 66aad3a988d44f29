/** Tests of `fetch`, `WebSocket` and `ws` against backend.ts. */

import assert from "node:assert/strict";
import { once } from "node:events";
import { readFileSync } from "node:fs";

import NodeWebSocket from "ws";

import type { Test } from "./platform.js";

function waitForEvent<Type extends keyof WebSocketEventMap>(socket: WebSocket, type: Type) {
  return new Promise<WebSocketEventMap[Type]>((resolve) =>
    socket.addEventListener(type, resolve, { once: true }),
  );
}

/** Returns the socket after the server's greeting. */
async function openSocket(): Promise<WebSocket> {
  const socket = new WebSocket("wss://example.test/echo?room=1", ["v2", "v1"]);
  assert.throws(() => socket.send("early"), { name: "InvalidStateError" });
  assert.equal((await waitForEvent(socket, "message")).data, "/echo?room=1 undefined");
  return socket;
}

async function waitForClose(socket: WebSocket): Promise<unknown[]> {
  const { code, reason, wasClean } = await waitForEvent(socket, "close");
  assert.equal(socket.readyState, WebSocket.CLOSED);
  return [code, reason, wasClean];
}

export const NETWORK_TESTS: Record<string, Test> = {
  async "fetch carries status, headers and bodies"() {
    const init = { method: "PUT", headers: { "X-Token": "t" }, body: '{"text":"ä😀"}' };
    const response = await fetch("/echo?a=1", init);
    assert.deepEqual(
      [response.status, response.ok, response.headers.get("retry-after")],
      [409, false, "3"],
    );
    assert.deepEqual(await response.json(), {
      method: "PUT",
      search: "?a=1",
      token: "t",
      body: { text: "ä😀" },
    });
    assert.equal((await fetch(new Request("http://other.test/empty"))).status, 204);
  },

  "a synchronous request reads a file of the build"() {
    const url = new URL("../package.json", import.meta.url);
    for (const address of [url, "/package.json"]) {
      const request = new XMLHttpRequest();
      request.open("GET", address, false);
      request.send();
      assert.deepEqual([request.status, request.responseText], [200, readFileSync(url, "utf8")]);
    }
  },

  "the charset x-user-defined has one character for each byte"() {
    const request = new XMLHttpRequest();
    request.open("GET", "data:;base64,YYD/", false);
    request.overrideMimeType("text/plain; charset=x-user-defined");
    request.send();
    assert.equal(request.responseText, "a\uf780\uf7ff");
  },

  async "a blocked port is refused"() {
    await assert.rejects(fetch("http://backend:6000/empty"), TypeError);
    assert.equal((await fetch("http://backend:6001/empty")).status, 204);
    assert.deepEqual(await waitForClose(new WebSocket("ws://backend:6000/echo")), [
      1006,
      "",
      false,
    ]);
  },

  async "fetch streams a body"() {
    const reader = (await fetch("/stream")).body?.getReader();
    const start = performance.now();
    const readChunk = async () => new TextDecoder().decode((await reader?.read())?.value);
    assert.deepEqual([await readChunk(), performance.now() - start], ["first", 0]);
    assert.deepEqual(
      [await readChunk(), Math.round((performance.now() - start) / 1000)],
      ["second", 5],
    );
    assert.equal((await reader?.read())?.done, true);
  },

  async "an aborted fetch rejects and tells the server"() {
    const start = Date.now();
    await assert.rejects(fetch("/never", { signal: AbortSignal.timeout(3000) }), {
      name: "TimeoutError",
    });
    assert.equal(Date.now() - start, 3000);
    assert.equal(await (await fetch("/abort-count")).json(), 1);
  },

  async "a WebSocket carries text and binary messages"() {
    const socket = await openSocket();
    assert.deepEqual([socket.readyState, socket.protocol], [socket.OPEN, "v2"]);
    socket.send("ä😀");
    assert.equal((await waitForEvent(socket, "message")).data, "ä😀");
    socket.send(new Uint8Array([9, 1, 2, 9]).subarray(1, 3));
    const blob = (await waitForEvent(socket, "message")).data as Blob;
    assert.deepEqual([...new Uint8Array(await blob.arrayBuffer())], [1, 2]);
    socket.binaryType = "arraybuffer";
    socket.send(new Uint8Array(300_000));
    assert.deepEqual((await waitForEvent(socket, "message")).data, new ArrayBuffer(300_000));
    socket.close(1000, "done");
    assert.deepEqual(await waitForClose(socket), [1000, "done", true]);
  },

  async "a WebSocket reports how the server closed it"() {
    for (const [request, expected] of [
      ["close", [4001, "as requested", true]],
      ["terminate", [1006, "", false]],
    ] as const) {
      const socket = await openSocket();
      socket.send(request);
      assert.deepEqual(await waitForClose(socket), expected);
    }
  },

  async "a refused WebSocket gets an error and then closes"() {
    for (const path of ["/unknown", "/echo?denied"]) {
      const socket = new WebSocket(`ws://backend${path}`);
      const [error, status] = await Promise.all([
        waitForEvent(socket, "error"),
        waitForClose(socket),
      ]);
      assert.deepEqual(["error" in error, status], [false, [1006, "", false]]);
    }
  },

  async "the client of the ws package has headers and pings"() {
    const socket = new NodeWebSocket("ws://backend/echo", { headers: { Authorization: "secret" } });
    assert.deepEqual(
      [...((await once(socket, "message")) as unknown[])],
      [Buffer.from("/echo secret"), false],
    );
    socket.ping("payload");
    assert.equal(String(await once(socket, "pong")), "payload");
    socket.terminate();
    assert.equal((await once(socket, "close"))[0], 1006);
  },
};
