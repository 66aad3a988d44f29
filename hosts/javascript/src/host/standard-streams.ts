/** Blocking reads of stdin and writes to stdout, which need no addon and work on any thread. */

import { readSync, writeSync } from "node:fs";

import type { Response } from "./protocol.js";

const STDIN = 0;
const STDOUT = 1;

/** A result that is written as a JSON object in which a key may repeat. */
export class ObjectEntries {
  constructor(readonly entries: [key: string, value: unknown][]) {}
}

export function formatResponse(response: Response): string {
  if (!(response.result instanceof ObjectEntries)) return JSON.stringify(response);
  const members = response.result.entries.map(
    (entry) => `${JSON.stringify(entry[0])}:${JSON.stringify(entry[1])}`,
  );
  const otherFields = JSON.stringify({ ...response, result: undefined }).slice(1);
  return `{"result":{${members.join()}},${otherFields}`;
}

export function readStdin(bytes: Buffer, offset: number): number {
  return readSync(STDIN, bytes, offset, bytes.length - offset, null);
}

export function writeStdout(bytes: Buffer, length: number): void {
  let offset = 0;
  while (offset < length) offset += writeSync(STDOUT, bytes, offset, length - offset);
}

export function writeJsonLine(response: Response): void {
  const bytes = Buffer.from(formatResponse(response) + "\n");
  writeStdout(bytes, bytes.length);
}
