/** The bytes of HTTP/1.1 messages, for the client and the server. */

import type { Content } from "../web/fetch/body.js";

export const LAST_CHUNK = Buffer.from("0\r\n\r\n");

/** `head` ends with the empty line, and has one character for each byte. */
export function encodeMessage(head: string, content: Content): Buffer {
  const bytes = Buffer.allocUnsafe(head.length + Buffer.byteLength(content));
  bytes.write(head, "latin1");
  if (typeof content === "string") bytes.write(content, head.length);
  else bytes.set(content, head.length);
  return bytes;
}

/** Returns `bytes`, which are not empty, in the chunked transfer coding. */
export function encodeChunk(bytes: Uint8Array): Buffer {
  return Buffer.concat([
    Buffer.from(`${bytes.length.toString(16)}\r\n`),
    bytes,
    Buffer.from("\r\n"),
  ]);
}
