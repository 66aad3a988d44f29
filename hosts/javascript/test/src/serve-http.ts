/** Tests of `node.serveHttp` with clients other than `fetch`, against backend.ts. */

import assert from "node:assert/strict";
import { connect } from "node:net";
import { text } from "node:stream/consumers";

import type { Test } from "./platform.js";

const CLOSE = "connection: close\r\n";

/** Returns all that the server sends until it closes the connection, without the `Date` headers. */
async function sendRawRequest(request: string): Promise<string> {
  const socket = connect(80, "backend");
  socket.write(request);
  return (await text(socket)).replace(/Date: .* GMT\r\n/g, "");
}

export const SERVE_HTTP_TESTS: Record<string, Test> = {
  async "pipelined requests are answered in their order"() {
    assert.equal(
      await sendRawRequest(`GET /stream HTTP/1.1\r\n\r\nGET /empty HTTP/1.1\r\n${CLOSE}\r\n`),
      "HTTP/1.1 200 OK\r\nConnection: keep-alive\r\nTransfer-Encoding: chunked\r\n\r\n" +
        "5\r\nfirst\r\n6\r\nsecond\r\n0\r\n\r\n" +
        "HTTP/1.1 204 No Content\r\nConnection: close\r\n\r\n",
    );
  },

  async "a response has no body after HEAD, and no chunks for HTTP/1.0"() {
    const head = "HTTP/1.1 200 OK\r\nConnection: close\r\n\r\n";
    assert.equal(await sendRawRequest(`HEAD /stream HTTP/1.1\r\n${CLOSE}\r\n`), head);
    assert.equal(await sendRawRequest("GET /stream HTTP/1.0\r\n\r\n"), `${head}firstsecond`);
  },

  async "a chunked upload is read after the interim response"() {
    const headers = `${CLOSE}expect: 100-continue\r\ntransfer-encoding: chunked\r\n`;
    assert.match(
      await sendRawRequest(`PUT /echo HTTP/1.1\r\n${headers}\r\n2\r\n[1\r\n1\r\n]\r\n0\r\n\r\n`),
      /^HTTP\/1.1 100 Continue\r\n\r\nHTTP\/1.1 409 Conflict\r\n.*"body":\[1\]}$/s,
    );
  },

  async "a malformed request gets the status 400"() {
    for (const request of [
      "no request line\r\n\r\n",
      "GET relative HTTP/1.1\r\n\r\n",
      "PUT /echo HTTP/1.1\r\ncontent-length: -1\r\n\r\n",
    ]) {
      assert.match(await sendRawRequest(request), /^HTTP\/1.1 400 Bad Request\r\n/);
    }
  },

  async "bodies larger than the buffers arrive whole"() {
    const body = "ä".repeat(1_500_000);
    const stream = new Blob([JSON.stringify(body)]).stream();
    const init = { method: "PUT", body: stream, duplex: "half" };
    const response = await fetch("/echo", init);
    assert.equal(((await response.json()) as { body: string }).body, body);
  },
};
