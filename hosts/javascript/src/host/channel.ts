/** Blocking JSON lines on stdin and stdout. */

import { readSync, writeSync } from "node:fs";

import type { Response } from "./protocol.js";

const STDIN = 0;
const STDOUT = 1;
const NEWLINE = 0x0a;

let buffer = Buffer.alloc(1 << 16);
const outputBuffer = Buffer.alloc(1 << 18);

/**
 * Returns the next message, and exits when the runner has closed stdin. The runner sends one line
 * and then waits, so a line always ends where a read ends.
 */
export function readMessage(): unknown {
  let length = 0;
  do {
    if (length === buffer.length) buffer = Buffer.concat([buffer], buffer.length * 2);
    const byteCount = readSync(STDIN, buffer, length, buffer.length - length, null);
    if (byteCount === 0) process.exit(0);
    length += byteCount;
  } while (buffer[length - 1] !== NEWLINE);
  return JSON.parse(buffer.toString("utf8", 0, length));
}

/** A result that is written as a JSON object in which a key may repeat. */
export class ObjectEntries {
  constructor(readonly entries: [key: string, value: unknown][]) {}
}

function encodeResponse(response: Response): string {
  if (!(response.result instanceof ObjectEntries)) return JSON.stringify(response);
  const members = response.result.entries.map(
    ([key, value]) => `${JSON.stringify(key)}:${JSON.stringify(value)}`,
  );
  const otherFields = JSON.stringify({ ...response, result: undefined }).slice(1);
  return `{"result":{${members.join()}},${otherFields}`;
}

export function writeResponse(response: Response): void {
  const line = encodeResponse(response) + "\n";
  // A UTF-16 code unit has at most three bytes.
  const fitsBuffer = line.length * 3 <= outputBuffer.length;
  const bytes = fitsBuffer ? outputBuffer : Buffer.from(line);
  const length = fitsBuffer ? outputBuffer.write(line) : bytes.length;
  let offset = 0;
  while (offset < length) offset += writeSync(STDOUT, bytes, offset, length - offset);
}
