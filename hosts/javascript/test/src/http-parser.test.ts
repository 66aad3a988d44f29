/** Gives the host's HTTP parser the cases of the simulator's, so that both end a message at the same byte. */

import assert from "node:assert/strict";
import { test } from "node:test";

import cases from "../../../../crates/syncsim-core/tests/http/cases.json";
import { findFraming, HttpParser, HttpSyntaxError } from "../../src/host/network/http-parser.js";

const MAX_HEAD_BYTES = 65536;

function parseResponse(response: Buffer, segmentLength: number): { body: string; end: string } {
  const result = { body: "", end: "incomplete" };
  const parser = new HttpParser(
    {
      onHead: (head) => findFraming(head) ?? "until_close",
      onBody: (chunk) => (result.body += chunk.toString()),
      onComplete: () => (result.end = "complete"),
    },
    MAX_HEAD_BYTES,
  );
  try {
    for (let offset = 0; offset < response.length; offset += segmentLength) {
      parser.parseChunk(response.subarray(offset, offset + segmentLength));
    }
  } catch (error) {
    if (!(error instanceof HttpSyntaxError)) throw error;
    result.end = "invalid";
  }
  return result;
}

for (const { name, headers, content, body, end } of cases) {
  void test(name, () => {
    const response = Buffer.from(`HTTP/1.1 200 OK\r\n${headers}\r\n\r\n${content}`);
    for (let segmentLength = 1; segmentLength <= response.length; segmentLength++) {
      assert.deepEqual(parseResponse(response, segmentLength), { body, end });
    }
  });
}
